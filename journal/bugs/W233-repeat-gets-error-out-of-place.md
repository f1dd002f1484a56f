# W233 and R131: what the last fresh seeds showed

**Found by** [the last check of 0.6.0](../promise-check-0.6.0.md), after the code was frozen. `daybook sim --seed N` showed each on 0.6.0.

**W233.** Seed 3106803338500450. A request met `YD002` under a savepoint, went on, and committed. Two repeats later, one that was sent in one message got that `YD002` with none of the results before it.
A review by a model then showed it on real nodes, by stalling the log's syncs.

*Cause.* A stored transient error was exempt from becoming `40003`, on the assumption that it kept its place. That was decided before the earlier results were released.
When their read record timed out, the error replaced the first of them. The exemption also went by any stored error's code, so a real `YD003` could pass for a stored one.

*Fix.* The exemption is decided last, and needs two things: the record gave that error to the statement under way, and it displaces no other answer.
Any error that displaces an answer of a committed request becomes `40003`, even a final one that equals a stored error.

*Not taken.* Comparing whole errors in place of codes: two waits that run out have the same words, and an error at Parse is made afresh and may have others.

*Test.* `a_stored_error_never_stands_in_for_a_committed_answer`, in `session`.

*Why the simulator missed it.* Planted again, it passed over 1,000 seeds. Four things must meet: a committed request that went on from `YD002` is repeated; rows come before that error;
nothing has been answered before that message, since otherwise the lost savepoint turns the error into a harmless `40001`; and the rows' record waits in vain after the snapshot was confirmed.
An ambush now cuts a projection off as it sends records while such a repeat waits. Alone, that had caught nothing after nine minutes of CPU time, and the trace of one seed had the ambush only after an earlier answer.
So such requests now also show rows first, are repeated three times in four, and are repeated in one message at least half the time.
`scripts/planted-bugs 700000 sql-stored-error` then caught it in 208 seeds.

**R131** has [its own file](R131-checks-and-a-late-ping.md).
