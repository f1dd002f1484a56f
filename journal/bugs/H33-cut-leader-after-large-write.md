# H33: A leader that is cut from the projections after a large write keeps the lead

**Found by** the `promises4` tester, a model.

**How it showed.** After a write of 50 MiB had been applied, no write committed for 7.5 s. Without it, that took 2.2 s.

**Cause.** By reading: a projection complains only once it has lost its connection, and the grace that the leader announced for the entry is still added to that wait.

**Fix.** None has been tried yet. **It is open,** and [open.md](open.md) has a fix to try.

**Cost.** None.

**Tests.** `availability/cut_leader_after_large_write`, which is expected to fail.
