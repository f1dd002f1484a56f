# R2: a write that had lost a conflict ignored lock_timeout

**Found by** the `limits1` tester, a model (finding 4).

**How it showed.** With `lock_timeout = 3s`, an `UPDATE` waited 12 s for a lock and committed.

**Cause.** A run that has lost queues for its rows, and that wait had only the wait limit.

**Fix.** It ends at the lock timeout, or after a few round trips if that is longer. The next proposal then meets the lock and waits as any
other.

**Test.** The regression `lock_timeout_ignored_after_conflict`, which depends on timing. There is no certain test.

**Cost.** Such a write may wait several times its timeout in all. With a short timeout, a write to a busy row may leave the queue and run
more often. That was not measured.
