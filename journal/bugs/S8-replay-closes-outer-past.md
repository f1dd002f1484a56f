# S8: giving a view again closed its past, if a view beneath it had been replaced

**Found by** the `past3` tester, a model.

**How it showed.** Its grantee got `42501` at positions where both views had their queries of today.

**Cause.** [The digests](S8-same-text-opens-past.md) go through the views beneath, so the stored ones were stale.

**Fix.** The old definition is bound again just before it is replaced. If the same text then binds alike, the stored digests are kept.

**Tests.** The script `replay_closes_outer_past`.

**Left.** The tester also saw `SELECT t.* ... GROUP BY t.id` close its past when given again after `ADD COLUMN`. That is a refusal, and was not looked into.
