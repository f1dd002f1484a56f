# H11: frequent changes of schema starved every longer write

**Found by** the `txn` tester, a model.

**How it showed.** `setval` 100 times a second made an unrelated insert of 150 ms fail with `YD003`, even under `LOCK TABLE`.

**Cause.** Any change of schema conflicts with every transaction, and the queue never claimed the schema's key.

**Fix.** A transaction that has lost while the schema changed claims that key. A short one adds it to its claim. A long one claims it alone, and keeps it while its scans are brought up to date, or a waiting change would slip in between two proposals. Checking a run across a change of schema was not tried, since it could miss a `REVOKE`.

**What remains.** The lease is 3 s, so that no role can hold off a `REVOKE` past the default wait limit. A run that is longer still fails beside changes that never pause, and its message now names the schema.

**Test.** `a_slow_write_commits_beside_endless_changes_of_schema` in `crates/session/tests/session/long_work.rs`, and the regression `schema_changes_starve_writers`.

**Cost.** A change of schema that closely follows another can wait for up to 3 s.
