# An unfinished key was trusted

**Found by** the `txn` tester and the `leads` tester, both models (txn-6, leads-1).

**How it showed.** After a kill during `ADD PRIMARY KEY`, the catalogs called the key validated beside duplicate rows, `GROUP BY id`
gave one id twice, `diff()` paired unrelated rows, and the `ALTER` could not be repeated. Beside a unique build that later failed,
`ON CONFLICT DO NOTHING` threw away 2,478 of 2,479 rows.

**Cause.** `Table::primary_key` and the list of arbiters read `indexes` without looking at `valid`.

**Fix.** `Table` has one list of keys, `declared_keys`, and `enforced_keys` is the part that may decide anything. `primary_key` gives
only an enforced key. The two places that need the declared one (a second primary key, `DROP NOT NULL`) ask for it by name. The same
`ALTER TABLE` takes up an unfinished key's build. A duplicate in an unfinished index gets `23505` and is never skipped.

**Tests.** `an_unfinished_key_*` in `crates/write/tests/races/backfill.rs`, and `an_unfinished_key_*` in
`crates/cli/tests/cluster/mended.rs`, on a cluster that 0.3.0 left so.

**Cost.** None measured.

**Wrong turn.** Marking the key as not validated also made `pg_get_constraintdef` print `PRIMARY KEY ... NOT VALID`, which no
statement accepts. Keys are printed without it.
