# W68: after a schema change, a true retry on another branch gets `22023` for good

**Found by** the `retries4` tester, a model.

**How it showed.** A try handled two errors, one in a branch, and was cut. After a `CREATE TABLE` its retry skipped the branch, borrowed the other error, and was refused at each commit.

**Cause.** `check_is_same_request` wants every standing refusal met, even by a try that was given today's answers. The fix of W70 caused it.

**Test.** The regression `retry_refused_after_migration`.

**Open.** The finder's mend: give `40001` there. That frees a refusal that the try has not met, and a client that gave up at that error sends the same messages as one that handled it.
Since `W70-serial-and-lock-save-failed.md`, a try that skips its only standing error in this way is refused too. It used to commit, even if the request had failed.
Only the first try's answers would lead it to the error, and a refusal has just their hashes.
