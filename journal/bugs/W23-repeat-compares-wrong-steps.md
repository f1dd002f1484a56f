# W23: a true repeat was refused, and another transaction was taken for one

**Found by** the `edges`, `reports`, `scale` and `txn` testers, models.

**How it showed.** A repeat got `22023` if its driver added a type lookup or a savepoint to one try only. A `COPY` with other options, or `ROLLBACK TO b` in
place of `a`, was told that it had succeeded, and wrote nothing.

**Cause.** The record was a list of every statement, compared one by one. A savepoint's fingerprint was its verb, and a `COPY`'s lacked its options.

**Fix.** Version 3 marks each statement as kept, undone or aside, and has no commands about savepoints. A repeat may skip what was not kept, and must end
up keeping exactly the same (`request/repeat.rs`). That needs no fingerprint for `ROLLBACK TO`, and also lets a driver's own retry appear in one try only.
Queries of `pg_catalog` are recorded as asides, and not left out: a migration's "does this table exist?" must get its first answer again. Fingerprints
take `COPY` and `LOCK` apart field by field. Any `LOCK` used to match any other.

**Test.** `two_tries_are_the_same_if_they_keep_the_same_statements` and `an_id_that_version_2_recorded_is_still_recognised` in `crates/session/tests/session/repeats.rs`. Regressions:
`repeat_with_driver_query`, `retry_with_driver_savepoint`, `other_request_taken_for_repeat`.

**Cost.** About 5 more bytes for each statement in a record, and 12 more if it gave rows. Records of 0.3.0 still cannot tell options apart.
