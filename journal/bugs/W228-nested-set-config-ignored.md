# W228: `set_config` in `FROM` or `WITH` set nothing, and succeeded

**Found by** the `clients3` tester, a model. 0.5.0 has it too.

**How it showed.** `WITH s AS (SELECT set_config('daybook.request_id', ...)) INSERT ... FROM s` had no id, so its retry saved the write twice. A reason, a role or a policy's setting was lost the same way.

**Cause.** The function refused itself when called, and a value that nobody reads is never worked out. W188's fix widened that to a call whose error another condition made needless.

**Fix.** It counts as a call with effects, so it runs for each row that reaches it, and gives the manual's `0A000`.

**What failed.** The first fix refused it at binding. The `sqlfix3` tester, a model, found that this stopped every pg_dump, which sends a call that no row reaches.

[W230](W230-set-config-still-ignored.md) has since replaced this fix.

**Cost.** A program that sent this, and lost its setting, now gets an error.

**Test.** `statements/nested_set_config_ignored`.
