# H7: a large transaction committed after its client had gone

**Found by** the `limits1` tester, a model (finding 2).

**How it showed.** A transaction over 1 MiB waited for a lock, its client left, and it was saved once the lock was freed.

**Cause.** It is proposed on another thread, which marked the session as in long work only after the connection had looked and gone to
sleep.

**Fix.** The mark is set before that thread starts.

**Test.** The regression `large_write_outlives_client`, which depends on timing. There is no certain test.

**Cost.** One timer for each large commit.
