# R2: an idle cursor timed out

**Found by** the `reports` tester, a model (finding 7).

**How it showed.** A quick `FETCH` got `57014` after its cursor or portal had lain idle for `statement_timeout`.

**Cause.** A stream had one deadline, from its start.

**Fix.** Its clock stops when the client pauses, and starts again, with the timeout of that time, when a fetch needs a batch. An idle query
keeps old files, so it may idle as long as a transaction may.

**Test.** `an_idle_cursors_clock_stops_and_each_fetch_has_its_own` in `crates/session/tests/session/budgets.rs`, and the regression
`cursor_times_out_idle`.

**Cost.** An idle cursor may keep its snapshot for an hour, not 15 minutes. Its reading ahead is under no `statement_timeout`.
