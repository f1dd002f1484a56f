# W198: a reader that the horizon had moved ended with its old position

**Found by** the `checks` tester, a model.

**How it showed.** A reader opened a cursor, was moved by the horizon, and saw a row written at 11. It fetched again and committed, and `daybook.position` was 8.

**Cause.** A cursor's rows bring the position at which it was opened. A reader's commit brought none, since its rows had.

**Fix.** The commit of a reader that has moved brings the position at which all its answers are true.

**Cost.** None.

**Test.** `positions/moved_reader_reports_old_position`.
