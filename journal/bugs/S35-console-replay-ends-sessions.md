# S35: asking a recorded read again ended other roles' sessions

**Found by** the `operator5` tester, a model.

**How it showed.** A clerk's query called `pg_terminate_backend` for sessions that the clerk could not see, so it did nothing. A superuser asked it again from `readers()`, and those sessions ended. A link to the Query page would do the same.

**Cause.** The console took every `SELECT` for harmless.

**Fix.** The console's calls are marked, and `pg_terminate_backend` and `pg_cancel_backend` refuse under that mark with `25006`. The test is made as they run, so a view does not hide them. `FOR UPDATE` is refused too; it was already at a given position.

No other function acts: `setval` and procedures count as writes, `set_config` is a command, and `nextval` and advisory locks are refused in a query. `pg_sleep` and `daybook.receipt` only take time and leave records of reads.

**Cost.** Stopping a session needs a SQL client.

**Tests.** `access/console_replay_ends_sessions`, `access/console_query_acts`.
