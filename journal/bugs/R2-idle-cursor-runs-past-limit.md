# R2: an idle cursor's query computed past every limit

**Found by** the `limits1` tester, a model (finding 3).

**How it showed.** A cursor that nobody fetched kept a core busy for an hour, and each `MOVE 0` gave it another. It came with `f7c1a41`, and
was never released.

**Cause.** The client's pause stopped the only clock, even while the query was working.

**Fix.** The query may work for `query_limit_seconds` between one batch and the next, whatever its client does. Then it stops, and the fetch
gets `54000`.

**Test.** `an_idle_cursors_query_works_no_longer_than_the_servers_limit` in `crates/session/tests/session/budgets.rs`, and the regression
`idle_cursor_runs_past_limit`.

**Cost.** As before, neither `statement_timeout` nor a cancel reaches an idle cursor. `CLOSE` does.
