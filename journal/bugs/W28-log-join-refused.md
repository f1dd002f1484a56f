# W28: a join for retained versions was refused

**Found by** the `past2` tester, a model.

**How it showed.** With a horizon, `history()` joined to `daybook.log` or a calendar got `YD002`, even beside `_position > h`.

**Cause.** The first fix of W28 checked every value that was joined to a stamp, whatever else the statement asked.

**Fix.** The check now looks, as the statement runs, at the history's other conditions, and is off if they allow only retained or last versions.
A value that a version looks up is not checked. Nor is the log's own stamp, but a bound on it counts for the versions joined to it.

**Tests.** `session/tests/stories/expired_spans.txt`, and the script `log_join_refused`.

**Cost.** An inner join to a calendar with expired days still needs a start.
