# H37: a bulk write that holds a lock of its own starves beside busy lockers

**Found by** the `mixed7` tester, a model.

**How it showed.** It locked a row of another table and updated 6,000 rows, while six workers kept locking and writing two of those each. It got `YD003` after 15 s. 0.3.0 commits it.

**Cause.** A holder of locks never waits for a brief claim, since a wait that ends early would end its locks. So each new run is unprotected, and conflicts again.

**Fix.** It is [mended](../mending.md), and its claim waits. It waits only for locks on rows that it writes or reads by key, so its own locks are at little more risk than its commit put them.

**Tests.** `transactions/bulk_write_with_own_lock_starves`.
