# W83: an index was filled from the wrong rows, and marked valid

**Found by** the `ledger3` tester, a model.

**How it showed.** After `CREATE INDEX` had succeeded, lookups and deletes through it missed rows on every projection. The table had once been moved by a large `TRUNCATE`, and the building projection had found damage between the commit and the build.

**Cause.** The build took the place of the table's rows from the projection's own view, which is old or empty during a repair. Its batches then waited for today's state, and scanned that stale range.

**Fix.** It reads a state that has its own entry, and each batch refuses a range that is not the table's. The other writers that start from that view were read for the same mistake. Retention asked only there whether a restore had paused it, and now asks again in its transaction.

**Cost.** None.

**Tests.** `a_projection_whose_view_is_from_before_a_truncate_builds_from_the_rows_of_today` in `crates/write/tests/races/backfill.rs`, and the scripts `repair_builds_wrong_index` and `repeat_builds_wrong_index`. The change to retention has no test.
