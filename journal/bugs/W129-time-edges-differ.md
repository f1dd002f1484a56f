# W129: two edges of time differ from PostgreSQL

**Found by** the `drivers` tester, a model.

**How it showed.** `PT59.9999995S` is a microsecond less. The `answers` tester, a model, found that `age()` across a repeated hour has the wrong sign.

**Cause.** PostgreSQL rounds an ISO duration's seconds through one float, which lies just above the half. `age()` subtracted local times, and the later instant had the earlier one.

**Fix.** Those seconds go through one float too, below 100 million. Other units do not, since a float would turn the exact days of `P1.2M` into days and hours.
Where local times are not in the order of their instants, `age()` is the time that passed. Like other corrections, both hold in stored views, checks and defaults too, so no format changes.

**Not followed.** PostgreSQL 15.18 has the wrong sign as well: it gives `-1 mons +29 days 23:00:01` for that one second. The manual lists the difference.

**Cost.** A stored view or check may give another answer for two instants within a repeated hour, or a microsecond's difference.

**Tests.** `queries/time_edges_differ`, and the `PT` lines of `value/tests/postgres/types.tsv`. 3,000 random durations in seconds also agreed with PostgreSQL.
