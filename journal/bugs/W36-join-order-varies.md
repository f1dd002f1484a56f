# W36: a join with a subquery had another order each time

**Found by** the `answers` tester, a model. The `leads` tester, a model, showed it in `export` and `INSERT ... SELECT`.

**How it showed.** A grouped subquery was joined to a small table. `ORDER BY` was not kept, four runs at one position
gave four orders, and a cursor that was read with pauses lost thousands of rows and repeated as many. It needs two cores.

**Cause.** A join that runs in another order than written is sorted back, by each member's key or by a number given to
its rows. That number was `(part << 40) + n`. On the inner side of a nested loop the subquery runs once for each outer
row, and each run is cut into parts differently, so one row had several numbers. A paused stream then ran again, and
skipped a count of rows that were now other rows.

**Fix.** A member that can run more than once is numbered 1, 2, 3 on one thread. One that runs once keeps the marks,
which only need to rise. As a guard for the whole kind, a stream that runs again hashes what it skips, compares that with
what it sent, and fails with `XX000` if they differ or the result ends early (`session/src/stream/progress.rs`).

**Tests.** `a_subquery_that_a_reordered_join_runs_several_times_keeps_its_order` in `query/tests/query/same_rows.rs`
varies estimates, cuts and cores. The older tests of that file missed it, since their subqueries were too small to be
cut. `pauses_and_indexes_do_not_change_the_rows_of_a_reordered_join` in `session/tests/session/cursors.rs` adds pauses.
The guard has tests in its own file. The scripts are `join_order_varies` and `join_order_in_export_and_write`.

**Cost.** Such a subquery's rows pass through one thread. Every row of a query that has a thread of its own is hashed once.
