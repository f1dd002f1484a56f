# H7: one recorded query stalled `readers()`

**Found by** the `stress` tester, a model (finding 10).

**How it showed.** A query that used a view's name 300,000 times as a column's made each later `daybook.readers()` take 40 s, past its
timeout.

**Cause.** The view's text was split into words again for each mention, and the timeout was looked at only between batches of records.

**Fix.** Each distinct name is judged once, and the interrupt is checked for each record. The regression already passed before this, since a
record now keeps only 64 KiB. That still left room for 30,000 mentions in each.

**Test.** `a_name_is_judged_once_however_often_it_is_used` in `crates/session/tests/session/budgets.rs`, and the regression
`one_read_stalls_readers`.

**Cost.** None.
