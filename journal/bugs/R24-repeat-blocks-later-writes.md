# R24: after a repeated pipeline, its connection refused every write without an id

**Found by** the `promises2` tester, a model. The fix of W23 had caused it.

**How it showed.** Other work on a pooled connection got `55000`, until someone set or reset the id.

**Cause.** The guard against the rest of a driver's batch matched any write, however much later.

**What failed.** A fix let any other statement end the guard, and did not count commands. A batch was then saved twice (`R24-batch-with-set-twice.md`).

**Fix.** The rule now follows from why a driver cuts: so that results in flight cannot fill its socket. JDBC reckons 250 bytes for each statement, a `SET` too, and its row's size, and cuts at 64,000. It also cuts before a described statement whose row has no bound.
So after 100 or more statements and columns the guard is as it was. After fewer, the rest can only start with a statement that gives rows, or with one of the batch's own. Any other write passes, and ends the guard. Nothing but such a write, or setting the id, ends it (`session/batches.rs`).

**Not taken.** The first try could mark that its session went on, but a stalled one may do so after the repeat has looked.

**Test.** `nothing_that_a_batch_may_hold_lets_its_rest_through` and `commands_count_toward_the_length_of_a_batch` in `crates/session/tests/session/repeats.rs`. The first had asserted this bug in one case, which is turned round. Regressions: `repeat_blocks_later_writes`, `batch_with_set_twice`.

**Cost.** A program that splits a short batch over several Syncs by itself, under one id, is no longer stopped. The writes that the rule cannot tell from a rest are still refused.

**Not done.** A lead asked for the guard after a lone statement with literals, for psycopg2's `executemany`. That is a loop of ordinary writes, so the guard would refuse plain use. The manual names it.

**Undone.** This rule saved a write twice (`R24-batch-of-requests-twice.md`), so the bug is open again.
