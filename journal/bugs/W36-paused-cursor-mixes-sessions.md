# W36: a paused cursor over `pg_stat_activity` repeated or left out sessions

**Found by** the `clients` tester, a model.

**How it showed.** Of 300 sessions that never changed, 29 came twice after others had connected during a pause, and 29
never came after others had left.

**Cause.** A paused query runs again and skips a count of rows. This table was read afresh by each run. It is the only
table that is not made from the statement's snapshot or settings.

**Fix.** The statement keeps the rows of its first read. That also makes a join of the table with itself consistent.
Calling the table volatile would have held a thread for each idle cursor, and made it an error in a `WITH` query.

**Tests.** `a_paused_cursor_lists_the_sessions_that_there_were_when_it_began` in `session/tests/session/cursors.rs`, and
the script `paused_cursor_mixes_sessions`.

**Cost.** Such a statement holds one row for each session until it ends.
