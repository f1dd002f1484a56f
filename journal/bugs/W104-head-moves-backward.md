# W104: two backups at once could move `head` backward

**Found by** the `operator4` tester, a model.

**How it showed.** With the last part then lost, `verify` said ok, and `restore` exited with 0 without its write.

**Cause.** A run read `head` and then replaced it, with no condition.

**Fix.** After it has replaced `head`, a run follows any parts past it, and writes `head` again.

**Not taken.** A lock, with which a stalled run would hold up every later one. `If-Match`, which a folder lacks.

**What is left.** A run could still be killed between its two writes. [That has its own fix](W104-killed-run-leaves-head-behind.md).

**Cost.** Two more small requests for each run that adds something.

**Tests.** `a_run_that_writes_the_head_leaves_it_at_a_later_runs_end` in `crates/backup/tests/backup/writing.rs`, and the script `head_moves_backward`. It now stalls only the first rename, since the run makes a second.
