# W28: A view's subquery gives NULL for an expired version

**Found by** the `last3` tester, a model.

**How it showed.** With `HAVING`, or a filter above a window, a `UNION ALL` or that column. `41c00ba` gave `YD002`, which told of hidden rows. 0.3.0 is silent too.

**Cause.** A subquery that cannot be lifted out of the view loses its check, even for a row that is shown.

**Fix.** [A view is checked by itself](S8-lookup-tells-hidden-patient.md), with every check in place.

**Tests.** `session/tests/stories/expired_views.txt`, and the script `view_column_lookup_silent`.
