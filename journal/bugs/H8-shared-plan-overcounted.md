# H8: a shared plan was counted for each cursor

**Found by** the `memory1` tester, a model. An earlier fix of H8 caused it, and no release has it.

**How it showed.** The 44th cursor on one query with a plan of 18 MB got `54000`.

**Cause.** Each use took a share.

**Fix.** A plan has one share, for as long as any query holds it.

**Tests.** `a_plan_that_many_cursors_keep_counts_once` in `crates/session/tests/session/holdings.rs`, and the script `shared_plan_counted_each_time`.

**Cost.** It stays charged to the first role that ran it, as a shared text does.
