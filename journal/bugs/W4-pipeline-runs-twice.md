# W4: the server ran part of a pipeline twice

**Found by** the `txn` tester, a model.

**How it showed.** A pipelined `BEGIN ... COMMIT` with a Sync after each statement got `40003`, and its later inserts committed a
second time. A failed index build was enough.

**Cause.** The error took the first held result's place, and the later messages were read again. Whether they were then in a failed
transaction was guessed from the first held step, which had been dropped, or had come before `BEGIN`.

**Fix.** After a known commit the results are given, and `COMMIT` carries the error. After any other failed commit of a block, the
session stays failed and doomed until the client's own `COMMIT` or `ROLLBACK`. A run asserts that its transaction is still unwritten.

**Test.** `crates/wire/tests/wire/endings.rs`, and the regression `pipeline_writes_twice`.

**Cost.** None.
