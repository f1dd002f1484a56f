# W28: a question about an expired span gave no rows

**Found by** the `past` tester, a model.

**How it showed.** Seven usual forms gave "nothing happened" and not `YD002`, among them `lag()`, a join on `_position`, `NOT`, and `_until`.

**Cause.** The check saw only the conditions that the planner had moved to the scan, knew a few shapes, and passed the rest.

**Fix.** Binding gives each `history()` the conditions above it, through windows, limits and unions. A test of one stamp against constants
that is not shown to be safe is refused. To spare ordinary questions, more shapes are known, and the hour or the weekday names no span.
An `IN` checks its subquery's values, and an `=` with another table's value fails like a cast, on finished rows. Values that come from
versions' own stamps are exempt, since a retained row may be older than the horizon.

The first version refused `(_until IS NULL) = true` and `to_char(_time, 'Dy') = 'Sat'`, which name no span.

**Tests.** `session/tests/stories/expired_spans.txt`, and the script `expired_span_gives_no_rows`.

**Cost.** Once there is a horizon, a test such as `_time::text LIKE '2027%'` needs a start beside it, also in a stored view.

[A value that meets no version](W28-value-meets-no-version.md) was mended later.
