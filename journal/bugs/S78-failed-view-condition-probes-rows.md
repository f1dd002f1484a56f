# S78: a reader who made a view's condition fail could probe its hidden rows

**Found by** the `planfix3` tester, a model.

**How it showed.** With a bad value in a setting that the view casts, a query failed only if its own conditions were true of a hidden row.

**Cause.** Every row was then in doubt, and the reader's conditions may reject a doubtful row. The form with no subquery is older. W188's fix added that with one.

**Fix.** Before planning a fence, `plan/steered.rs` tries the parts of the view that are the same for every row. If one fails, or the view asks the session for anything but its role and has a term that can fail, no condition goes beneath the fence. A doubtful row then leaves it with unknown values.

**Not taken.** Holding conditions above every view that reads a setting would scan the table for each lookup. Raising the error at once would break a view that guards its cast with `CASE`.

**What failed.** The first fix traced where `current_setting`'s value went. The `sqlfix3` tester, a model, got past that by `current_schema`, an aggregate, a window and a lookup of two rows: `other_settings_probe_view`. Nothing is traced now.

**Cost.** A view that reads a setting, and has a condition that can fail for some row, is read whole. A view's scalar subquery runs while planning.

**Left.** If a row's own values make the view's condition fail, a reader can still tell which of her conditions reject that row. She cannot choose the row.

**Tests.** `access/failed_view_condition_probes_rows`, and `steered_views_tell_nothing`, of whose 35 cases 30 showed before.
