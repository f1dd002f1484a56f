# R24: after a repeated pipeline, its connection refused every write without an id

**Found by** the `promises2` tester, a model. The fix of W23 had caused it.

**How it showed.** Other work on a pooled connection got `55000`, until someone set or reset the id.

**Cause.** The guard against the rest of a driver's batch matched any write, however much later.

**Fix.** The rest of a batch follows it directly, and a driver cuts a batch of different statements only after about 255. So any statement that cannot be the rest ends the guard, and after
a short batch only its own statements can be. This one test replaces the separate ones for `BEGIN`, `SET` and `RESET ALL`.

**Test.** `only_what_may_be_the_rest_of_a_batch_is_refused` in `crates/session/tests/session/repeats.rs`, and the regression `repeat_blocks_later_writes`.

**Cost.** The same statement with no id, straight after its repeat, is still refused.

**Not done.** A lead asked for the guard after a lone statement with literals, for psycopg2's `executemany`. That is a loop of ordinary writes, so the guard would refuse plain use. The manual names it.
