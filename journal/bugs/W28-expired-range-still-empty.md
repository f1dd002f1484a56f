# W28: an expired span still gave no rows in a range join

**Found by** the `past2` tester, a model.

**How it showed.** A range between another table's values, a correlated `=` or `IN`, a computed stamp and `FILTER` gave nothing, and not `YD002`.

**Cause.** Only a plain `=` in a join was checked.

**Fix.** Ends are checked too, and a start that stands beside an end. Computed columns are put in first, and an aggregate's filter is a condition.
A start alone is not checked: "changed since its review" is answered by the last version, and such tables always have old rows.

**Tests.** `session/tests/stories/expired_spans.txt`, and the script `expired_span_still_empty`.

**Cost.** A report that joins old events to the versions of their day must leave out those before the horizon.

[A record that had wholly expired](W28-value-meets-no-version.md) was mended later.
