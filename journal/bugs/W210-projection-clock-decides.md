# W210: one projection's wrong clock showed expired rows, and deleted valid ones

**Found by** the `core2` tester, a model.

**How it showed.** With its clock an hour ahead, `DELETE ... WHERE until < now()` deleted a row that the same `SELECT` had left out. An hour behind, a policy admitted an expired row.

**Cause.** In a write, a transaction or a policy, `now()` was the projection's own clock, and nothing compared that with the log's.

**Fix.** Each commit point brings the time that the log replicas agree on. A projection whose clock is over 100 ms from that uses theirs.
Always using theirs would put `now()` in the past whenever an answer is late, as after a pause. So the clock counts as wrong only if it is outside the span from the question to the answer.

**Cost.** One more short lock for each transaction. Records of reads still have the projection's own time, as the manual says.

**Tests.** `transactions/projection_clock_decides`, and `a_late_answer_overrules_only_a_clock_that_cannot_be_right`.

The `labelfix2` tester, a model, restarted a slow projection while the log's clocks had no majority. One that has heard no agreed time now goes no earlier than its last entry: `transactions/restarted_projection_clock_decides`. Nothing can then tell it that it is fast.
