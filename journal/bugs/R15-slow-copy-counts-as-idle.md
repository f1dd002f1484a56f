# R15: `idle_in_transaction_session_timeout` ended a `COPY` that waited for data

**Found by** the `drivers` tester, a model.

**How it showed.** A `COPY` whose source paused got `25P03`. In PostgreSQL such a session is active.

**Cause.** Every wait for input was under the idle limit.

**Fix.** During a `COPY`, only the server's own limit applies.

**Cost.** None.

**Tests.** The script `slow_copy_counts_as_idle`, which cannot fail by timing once the bug is fixed.
