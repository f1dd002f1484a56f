# W230: some nested calls of `set_config` still set nothing, and succeeded

**Found by** the `clients4` tester, a model. 0.5.0 has it too.

**How it showed.** A request id that was set in a `UNION ALL`, an aggregate, a scalar subquery or an `OR` was dropped, so the retry saved the write twice. A tenant's query answered for the old tenant.

**Cause.** W228's fix made the call refuse itself when it ran. The planner has many ways not to run a call whose value nobody needs.

**Fix.** This was the third patch, so the refusal no longer depends on a plan: the binder refuses every such call. pg_dump's one statement, which sets a setting only if `pg_settings` has it, is now a command of the session. It gives no row if the setting is absent, and is refused like any other if not.

**Cost.** A nested call that no row would have reached now gets `0A000` too.

**Tests.** `statements/set_config_still_ignored`. Every script that runs pg_dump covers its statement.
