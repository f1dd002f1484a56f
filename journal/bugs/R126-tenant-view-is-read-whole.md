# R126: a view was read whole, though none of its conditions could fail

**Found by** the `clients4` tester, a model. The fix of [S78](S78-failed-view-condition-probes-rows.md) caused it, and no release had it.

**How it showed.** A lookup by key through `shop::text = current_setting('app.shop')` scanned the table.

**Cause.** Nearly every cast and function passed for one that can fail.

**Fix.** `plan/steered.rs` lists those that have a result for any value. The planner's own test is unchanged, since it also orders conditions.

**Test.** `queries/tenant_view_is_read_whole`.
