# W68: with `UseDeclareFetch=1`, a retry that got a lock was refused at its write

**Found by** the `retries6` tester, a model. The fix for [a failed request with a serial](W70-serial-and-lock-save-failed.md) had caused it.

**How it showed.** A try skipped a write whose lock was busy, handled `23505` and was lost. Its retry got the lock, and `22023` at that write.

**Cause.** The first write after a held cursor gets the error that a commit would, unless an earlier try sent it on the way to an error. This one had been skipped.

**Fix.** No commit is foreseen while the error of a try that skipped a statement has yet to be met. The real commit makes every check.

**Test.** The regression `odbc_cursor_retry_refused_after_lock`.

**Cost.** That write no longer gets a conflict early. A write whose commit the driver may ignore is refused beforehand (`W74-odbc-autocommit-write-lost.md`).
