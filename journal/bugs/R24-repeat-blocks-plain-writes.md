# R24: after a repeated prepared write, its connection refused that statement even inside `BEGIN`

**Found by** the `third` tester, a model. The fix of W23 had caused it; 0.3.0 committed.

**How it showed.** After one repeat, each later use of the statement with no id got `55000`.

**Cause.** The guard for a batch that commits row by row ignored the transaction's status. Such a batch is never inside `BEGIN`.

**Fix.** A write inside `BEGIN` ends that guard.

**Test.** `a_write_inside_begin_is_not_the_next_row_of_a_batch` in `crates/session/tests/session/repeats.rs`.

**Cost.** None. Outside `BEGIN` the statement is still refused until the id is set or reset, or another write comes.
