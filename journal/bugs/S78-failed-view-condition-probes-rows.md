# S78: a reader who made a view's condition fail could probe its hidden rows

**Found by** the `planfix3` tester, a model.

**How it showed.** With a bad value in a setting that the view casts, a query failed only if its own conditions were true of a hidden row.

**Cause.** Every row was then in doubt, and the reader's conditions may reject a doubtful row. The form with no subquery is older. W188's fix added that with one.

**Fix.** Before planning a fence, `plan/steered.rs` tries the parts of the view that are the same for every row. If one fails, or the view asks the session for anything but its role and has a term that can fail, no condition goes beneath the fence. A doubtful row then leaves it with unknown values.

**Not taken.** Holding conditions above every view that reads a setting would scan the table for each lookup. Raising the error at once would break a view that guards its cast with `CASE`.

**What failed.** The first fix traced where `current_setting`'s value went. The `sqlfix3` tester, a model, got past that by `current_schema`, an aggregate, a window and a lookup of two rows: `other_settings_probe_view`. Nothing is traced now.

**Cost.** A view that reads a setting, and has a condition that can fail for some row, is read whole. A view's scalar subquery runs while planning.

**Tests.** `access/failed_view_condition_probes_rows`, and `steered_views_tell_nothing`, of whose 35 cases 30 showed before.

## Turning the test round

The `clients4` tester, a model, got past that twice more. A generator or a `LIMIT` can fail on a value that its expression gave without error. And one bad row of a lookup table puts every row of the other side in doubt.

**Fix.** If its reader may not read one of a view's tables whole, her conditions enter it only where nothing there can fail. Each kind of step must be shown not to.
A generator or a `LIMIT` that reads no row is tried while planning, and so is an uncorrelated `IN`, so that those keep their lookups while their values are good.

**Cost.** For such a reader, a view with a cast or arithmetic in a condition is read whole by each query, and one bad row fails them all. Roles that may read the tables keep the old plans, but their lookups through such a view are planned each time.
A view's uncorrelated `IN` that can fail is run whole.

**Not taken.** Hiding the doubtful row, as a policy does, would give a short answer with no error.

**A wrong guess.** A view that groups seemed to pass conditions on its keys down to a doubtful row. Of sixteen shapes, the only one that leaked had a constant that fails for everyone. That is tried too now.

**Tests.** `access/bad_row_opens_itself`, `bad_lookup_row_opens_view` and `failing_function_probes_view`.
