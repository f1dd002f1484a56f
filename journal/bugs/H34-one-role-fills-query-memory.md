# H34: one role's running statements can fill `query_memory_mib`

**Found by** a model, while H8 was being fixed. No record says which.

**How it showed.** Beside many long sorts of one role, another role's sort got `54000`. Sorts now spill, so it takes what cannot, such as `array_agg`.

**Cause.** Running statements have a limit each and a total, but no share for each role, as idle holdings have.

**Fix.** **It is open.** No fix was built. A share would refuse ordinary reports sooner wherever all auditors use one role.

**Cost.** None.

**Tests.** `limits/one_role_fills_query_memory`, which is expected to fail.
