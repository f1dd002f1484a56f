# R14: a cancel broke another cursor

**Found by** the `drivers` tester, a model.

**How it showed.** A statement was canceled while a cursor's query was reading ahead. The next `FETCH` got `57014`.

**Cause.** All of a session's queries watched one flag.

**Fix.** A streamed query has a flag of its own. Whoever waits for its rows passes a cancel on, and dropping the stream sets it too. Before,
a closed cursor's query ran on until its next batch.

**Test.** `a_cancel_spares_other_cursors_and_closing_one_stops_its_query` in `crates/session/tests/session/budgets.rs`, and the regression
`cancel_breaks_other_cursor`.

**Cost.** None.
