# W28: the exemptions let eleven questions about an expired span through

**Found by** the `guard2` tester, a model.

**How it showed.** Each gave no rows, or a count of 0, and not `YD002`.

**Causes and fixes.**

- Any ranking from the newest back counted as picking latest versions. Now the rank must be tested for 1 alone, which is decided as the statement runs, and the partition may have no column outside the key.
- A left join counted as a lookup even if `WHERE` dropped its unmatched rows. It is now made an inner join first.
- A bound on `daybook.log` counted only on the joined column, and only in the same query. Now its time counts, and so do a request id and a bound in a subquery.
- A span in `EXISTS`, a window's `FILTER`, and another table's value in any `FILTER` were not looked at.

**Tests.** `session/tests/stories/expired_spans.txt`, and the script `expired_span_new_holes`.

**Cost.** A test of the last change for each value of a column that is not in the key needs a start after the horizon.

**Left.** The guard still goes by what a condition says. The one rule that would not, to refuse every `history()` with no start, would refuse the audit questions.
