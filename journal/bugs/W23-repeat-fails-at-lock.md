# W23: the repeat of a saved write failed at `LOCK ... IN ACCESS SHARE MODE`

**Found by** the `clients4` tester, a model. 0.3.0 has it too.

**How it showed.** Once the table had been renamed, the repeat got `42P01`, which says that nothing was written.

**Cause.** That mode only checks its tables, so it was no step, and no record had it.

**Fix.** Under a request id it is recorded as an aside, like a query of the past. With a record of an earlier version, a repeat passes the lock.

**Test.** The regression `repeat_fails_at_lock`, which needs no timing.

**Cost.** Such a lock makes a transaction with an id wait for a fresh snapshot.
