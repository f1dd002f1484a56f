# R24: a repeated JDBC batch with a `SET` among its writes was saved twice

**Found by** the `retries` tester, a model. The fix of R24 had caused it.

**How it showed.** 900 inserts and their repeat left 1,673 rows.

**Cause.** Any command ended the guard against the rest of a batch, and commands did not count toward a batch's length.

**Fix.** The guard is that of 0.4.0 again: it lasts until the id is set or reset. A batch may hold any statement, and where a driver cuts it is the driver's choice, so each narrower rule is a guess whose failure writes twice.

**Test.** `nothing_that_a_batch_may_hold_lets_its_rest_through` and `the_rest_of_a_repeated_batch_is_refused` in `crates/session/tests/session/repeats.rs`, and the regression `batch_with_set_twice`.

**Cost.** `repeat_blocks_later_writes` is open again.
