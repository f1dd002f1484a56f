# W28: a join to a record that had wholly expired gave no rows

**Found by** the fixer of W28, a model.

**How it showed.** `incident JOIN history('rx') h ON h.id = rx AND h._position = at` gave nothing, and not `YD002`, once that record's delete had expired.
So did a second use of a `MATERIALIZED` query.

**Cause.** The join's value was checked on finished rows, and there were none. A shared query was read before any outer condition was known.

**Fix.** The planner gives such a join a probe (`plan/probe.rs`): the same join without the history, which looks for a row whose value has expired.
Conditions on the history's key carry over through the join's equalities, so a row that the statement drops is not refused. Outer, semi and anti joins, correlated subqueries, each arm of an `OR` and a group's `FILTER` get one too.
Each use of a shared query checks its own conditions against that query's scans.

**Tests.** `session/tests/stories/expired_spans.txt`, and the script `expired_record_in_join`.

**Cost.** Once there is a horizon, such a join reads its other side once more, and is no longer run as a prepared lookup even without one.

**A second use of a shared query** was not checked against another table's value, as `expired_value_unchecked` showed. A stamp is now followed into the shared query when a comparison needs it,
and only that use's conditions exempt it. Binding each use anew would take exponential time, which sharing is there to prevent.

**Left.** Constant conditions are followed through four shared queries.
