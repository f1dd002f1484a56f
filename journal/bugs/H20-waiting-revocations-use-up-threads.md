# Waiting revocations use up the threads

**Found by** the `ledger` tester, a model.

**How it showed.** With one projection down, 700 changes of password hung other clients for seven seconds.

**Cause.** Each waited for the roll call on a blocking thread.

**Fix.** The wait is in the session's own task, before a thread is taken for any index.

**Test.** `limits/waiting_revocations_use_up_threads`.

**Cost.** None.
