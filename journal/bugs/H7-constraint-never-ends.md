# H7: a new constraint never caught up, and could not be stopped

**Found by** the `known` tester, a model (finding 8).

**How it showed.** `ADD FOREIGN KEY` beside four bulk writers ran through its timeout, a cancel and a termination, and committed once the
writers stopped.

**Cause.** Each pass of revalidation judges what was written during the one before. With writers faster than that, the passes grew, up to 32
times, and looked at no clock or flag.

**Fix.** A transaction's attempts know their client. A pass stops at a cancel or at `statement_timeout`, and with `YD003` once it is longer
than the first by the whole wait limit. Charging passes to the wait limit would have refused a large table whose passes shrink. All of this
happens between proposals, so nothing was written.

**Test.** `judging_later_writes_is_stopped_by_a_timeout_or_a_cancel` and `a_constraint_that_cannot_catch_up_with_writers_gives_up` in
`crates/session/tests/session/budgets.rs`, and the regression `constraint_never_ends`.

**Cost.** Beside such writers the constraint is refused, and needs `LOCK TABLE`. A closed socket is not noticed during the passes.
