# H32: The feed panicked on a projection that had lost the log

**Found by** the `promises4` tester, a model.

**How it showed.** A feed query that waited on a projection which was sending its clients elsewhere got `XX000` after 4.7 s. `ffdf4f4` did not have it.

**Cause.** Its patience with the log doubled whenever its timer ended. Such a projection ends every timer sixteen times a second, so the duration overflowed.

**Fix.** The patience stops at the wait limit, there and in the same loop for evidence.

**Cost.** None.

**Tests.** `availability/cut_off_feed_panics`.
