# A repeat under a request id showed rows with no record, also after `REVOKE`

**Found by** the `known` tester, a model (known-5).

**How it showed.** `UPDATE ... RETURNING` was sent again for another person, and again after the role had lost the table. Both got the row.

**Cause.** A stored result was returned with no check and no record.

**Fix.** It is recorded as a read of the first try's position (`session/src/witness/repeats.rs`). If the catalog has changed since, the statement is bound as it was then, and checked against today's grants.
Without them it gets `40003` and the position. `42501` would say that nothing was written, and no rows would be a wrong answer.

**Test.** `a_repeat_is_a_read_and_needs_todays_privilege` in `crates/session/tests/session/shown.rs`, and the script `read_log/repeat_shows_rows_unrecorded`.

**Cost.** Such a repeat waits for a commit. The cases that this missed have [their own file](S4-repeat-after-revoke.md).
