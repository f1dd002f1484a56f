# A reader got `40001` after a wait had run out

**Found by** the simulator's seed 1000000050000209, once a fault no longer excused every error of its run.

**How it showed.** In a savepoint, a query got `YD003` as it waited for its record. `ROLLBACK TO` then got `40001`, though the transaction had only read.

**Cause.** The run was dropped with the result that could not leave. The next run began on a later snapshot, where an earlier answer differed.
A long result lost its run in the same way, and so did a query under a request id that found no free thread.

**Fix.** A reader keeps its run if only queries are forgotten (`transaction/abort.rs`). A run is moved to a thread only once there is one.

**Test.** `a_reader_keeps_its_snapshot_when_a_wait_runs_out` in `crates/session/tests/session/cut_short.rs` has all three.

An error that took a command about a savepoint with it is part of [R88](R88-needless-conflicts.md).
