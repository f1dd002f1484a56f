# R43: `LOCK TABLE` past the horizon got `YD002` in place of `40001`

**Found by** the `limits2` tester, a model.

**How it showed.** In an idle transaction that had read a changed row, and then set a request id. The fix that lets idle transactions drop old files caused it.

**Cause.** Such a transaction left its snapshot before any recorded statement, and counted as a reader until it had a lock.

**Fix.** A statement that takes locks moves the transaction itself, as before.

That tester also found `scripts_and_settings_are_counted` weakened. Its case of long values is back.

**Cost.** None.

**Tests.** `limits/expired_lock_not_retried`.
