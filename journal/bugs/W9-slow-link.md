# W9: over a slow link, `backup` never got past a large entry

**Found by** the `operator` tester, a model.

**How it showed.** At 16 Mbit/s, one transaction of 24 MB failed every run.

**Cause.** The operator's connection gave a whole reply ten seconds, and each retry began again.

**Fix.** Only ten seconds of silence end the wait. Saving the entries gathered before a failure was proposed too, and left out: a part needs a
checkpoint from the replicas that have just stopped answering.

**What is left.** One request to S3 still has ten minutes, which the largest part, about 100 MiB, passes below 1.4 Mbit/s.

**Cost.** None.

**Tests.** `only_silence_ends_the_wait_for_a_reply` in `crates/node/src/control.rs`, and the script `backup_stuck_on_slow_link`.
