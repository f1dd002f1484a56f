# W27: an older release restored a newer backup, and misread it

**Found by** the `user` tester, a model, which followed the changelog's way back from 0.3.0 to 0.2.0.

**How it showed.** The restore exited with 0. A truncated table had its old rows, and a changed password still logged in.

**Cause.** 0.3.0 wrote new kinds of record, but kept the backup's file version, and no entry in its log named its cluster version.

**Fix.** Backup files now have version 2, which every earlier release refuses by name. The log names its version too: a new
cluster's genesis writes 4, and on an older log each projection commits 4 before it takes a client or writes anything else.
A backup that only 0.3.0 has added to cannot be marked after the fact, but the next run of `backup` marks it.

**Cost.** 0.4.0 cannot run beside 0.3.0, so the step needs a full stop, which 0.3.0 had promised to avoid. Gating each correction
by the version would have kept wrong answers about the past, and two copies of the code, for good.

**Tests.** `tests/upgrade/test_full_stop.py`, with the real 0.3.0, and the regression script `way_back_misreads_backup`.
