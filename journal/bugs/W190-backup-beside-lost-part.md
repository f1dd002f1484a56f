# W190: `backup` succeeded beside a part that no restore could read

**Found by** the fixer of [W105](W105-backup-misses-damage.md), which left it. The `suspects` tester, a model, showed it.

**How it showed.** 2 MiB of an old part read as zeros. `backup` exited with 0, and `restore` failed until that part's turn came.

**Cause.** A run read only a share of the old parts. W105 shows that no run can vouch for a byte that it has not read.

**Fix.** A run reads every part, whatever the rounds have noted. W105 had undone that, so that a backup could run every minute. That is now `--quick`, which says what it did not read. New entries are still saved before any old part is read.

**Cost.** Time in proportion to the whole backup, and from S3 its whole download. With 256 MiB in the page cache and nothing to add, a debug build took 0.6 to 0.7 s, and 0.15 to 0.21 s with `--quick` (three runs each, at a load of 70 on 32 cores). W105 puts seven years at 11 minutes from a local disk, and 2 hours from S3. Parts are read one at a time, so each small one also costs a round trip.

**What is left.** A part in cold storage cannot be read, and gets a warning.

**Tests.** `operations/backup_beside_lost_part`, and `a_run_mends_every_part_wherever_quick_runs_have_left_the_round`.
