# S78: a reader who made a view's condition fail could probe its hidden rows

**Found by** the `planfix3` tester, a model.

**How it showed.** With a bad value in a setting that the view casts, a query failed only if its own conditions were true of a hidden row.

**Cause.** Every row was then in doubt, and the reader's conditions may reject a doubtful row. The form with no subquery is older. W188's fix added that with one.

**Fix.** Before planning a fence, `plan/steered.rs` tries the parts of the view that are the same for every row. If one fails, or the view asks the session for anything but its role and has a term that can fail, no condition goes beneath the fence. A doubtful row then leaves it with unknown values.

**Not taken.** Holding conditions above every view that reads a setting would scan the table for each lookup. Raising the error at once would break a view that guards its cast with `CASE`.

**What failed.** The first fix traced where `current_setting`'s value went. The `sqlfix3` tester, a model, got past that by `current_schema`, an aggregate, a window and a lookup of two rows: `other_settings_probe_view`. Nothing is traced now.

**Cost.** A view that reads a setting, and has a condition that can fail for some row, is read whole. A view's scalar subquery runs while planning.

**Tests.** `access/failed_view_condition_probes_rows`, and `steered_views_tell_nothing`, of whose 35 cases 30 showed before.

## Steps that fail, and bad rows

The `clients4` tester, a model, got past that twice more. A generator or a `LIMIT` can fail on a value that its expression gave without error. And one bad row of a lookup table puts every row of the other side in doubt.

**Fix.** In a view that reads a setting, each kind of step must be shown not to fail. A generator, a `LIMIT` or a constant that reads no row is tried while planning.
So is an uncorrelated `IN` that can fail, if the view reads a setting or its reader may not read one of its tables. Those keep their lookups while their values are good.

**Cost.** That `IN` is run whole by each such query.

**The attempt at the rest, undone.** A reader who may not read a view's tables had it read whole if anything there could fail. That closed every leak in the scripts.
But the `queryfix4` tester, a model, found that a policy or a scalar subquery then read the view for each outer row. With no bad row at all, a count went from 0.02 s to its time limit, which is worse.
It also found that the `IN` was tried for every role, so that a superuser's lookup failed and a true old receipt was refuted. That is fixed.

**Tests.** `access/failing_function_probes_view`, and `queries/view_read_for_each_row`, `view_with_in_fails_for_its_owner` and `old_receipt_of_view_refuted`.

## The rest, in 0.7.0

0.6.0 left two forms. A row whose own values made a condition fail could be spelt out, and so could every row, if a joined lookup table had a bad key.
A reviewer, a model, also found that a view's column quoted a hidden value in its error: of the next row, of a left-joined row, or of a column that the view does not show.

**Fix.** [One trial of the view for each statement](../view-trial.md), and no value in any error of a view for a role that may not read its tables. `plan/steered.rs` is gone.

**Tests.** `query/tests/query/hidden_rows.rs`, `access/view_errors_keep_secrets`, `queries/view_warns_of_scan`,
`access/bad_row_opens_itself` and `bad_lookup_row_opens_view`.
