# A rolled-back build filled another index, and a repeat finished none

**Found by** the `txn` tester, a model (txn-7, and the end of txn-6).

**How it showed.** `SAVEPOINT`, two `CREATE INDEX`, `ROLLBACK TO`, `TRUNCATE`, `COMMIT`: the unique index held every truncated row, so
an empty table gave `23505` and `WHERE code = 5` found another code. And a repeat of an interrupted `CREATE INDEX` under its request id
succeeded with the index unfinished.

**Cause.** The list of builds lived in the session, beside the statements' results. `ROLLBACK TO` did not take from it, so a build ran
on a space that had been given out again. A repeat runs no statement, so it had no list.

**Fix.** There is no list. After the commit, `backfill::begun_at` compares the catalog at the entry with the one before it, and builds
the unfinished indexes that the entry added or took up again (`Index::resumed` makes the second visible). Dropping follow-ups at
`ROLLBACK TO`, as proposed, would have mended only the first half. A repeat now runs the same follow-up as the first try. My first version
asked only whether the index is valid today, so a repeat after a later `TRUNCATE` or `DROP INDEX` would have failed; it asks whether it ever was.

Indexes that 0.3.0 corrupted have *stray* entries, and never lack one. Lookups test their conditions on the row again, and an ordered
walk compares each entry with its row. Uniqueness, `ON CONFLICT` and foreign keys do the same (`dml/holders.rs`), so such an index
need not be made again. Only adding or validating a foreign key still trusts the parent's entries.

**Tests.** `crates/write/tests/scripts/builds.test`, `a_repeat_finishes_*` in `crates/write/tests/races/backfill.rs`, and
`a_corrupted_index_*` in `crates/cli/tests/cluster/mended.rs`.

**Cost.** A lookup by an index decodes and compares the indexed columns, and `EXPLAIN` lists that as a filter. A foreign key to a unique
index reads two more keys for each parent. Neither was timed.
