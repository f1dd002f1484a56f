# W242: a repeat of a committed write was told that it had failed, at Describe

**Found by** the simulator, within 400 seeds of its clients [describing their statements](../simulated-wire.md) and its horizon moving more often. The code is the same in 0.6.0.

**How it showed.** `INSERT ... SELECT ... AS OF POSITION 47` committed under a request id. The horizon then passed that commit, and the request was repeated by a driver that describes each statement, as asyncpg and pgx do.
Describe gave `YD002`, which says that nothing was written. A write to a table that had since been dropped could be described no better. A script, or a Bind with no Describe of its statement, got the stored result.

**Cause.** A repeat's statement that no retained position can plan is described from its record. Only steps with rows were looked for there, so any other kept the plan's error as its description.

**Fix.** A write for which the record has a result with no rows, or may have an error, is described as giving none, with the recorded types of its arguments.

**Not taken.** Turning every such error into `40003`. The stored result is there, and the manual promises it.

**Test.** `a_repeat_is_described_though_no_retained_position_can_plan_its_write`, in `wire`.
