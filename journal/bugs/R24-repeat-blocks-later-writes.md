# R24: after a repeated pipeline, its connection refused every write without an id

**Found by** the `promises2` tester, a model. The fix of W23 had caused it.

**How it showed.** Other work on a pooled connection got `55000`, until someone set or reset the id.

**Cause.** The guard against the rest of a driver's batch matched any write, however much later.

**It is open.** A fix let any other statement end the guard, and after a short batch refused only that batch's own statements. It is undone, since a batch was then saved twice
(`R24-batch-with-set-twice.md`). The refusal writes nothing, and its hint says how to go on. `SET LOCAL` inside `BEGIN` never meets it.

**Test.** The regression `repeat_blocks_later_writes` shows it.

**Not done.** A lead asked for the guard after a lone statement with literals, for psycopg2's `executemany`. That is a loop of ordinary writes, so the guard would refuse plain use. The manual names it.
