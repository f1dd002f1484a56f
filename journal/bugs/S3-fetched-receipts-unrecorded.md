# S3: receipts left a cursor before their records had committed

**Found by** the `strict` tester, a model, from a lead of the `reads` tester.

**How it showed.** With the log unable to commit, `FETCH` from a cursor over `daybook.receipt()`, followed by an error in the same request,
gave signed receipts. Once that projection's disk was lost, no record and no gap showed the reads.

**Cause.** A record's ticket waited with the session's unreleased results. A cursor makes its rows between statements, and any error forgot
those tickets, though the rows would still leave.

**Fix.** `daybook.receipt()` waits for its own record's commit before it computes the answer. It is the only function that records a read.

**Cost.** One commit for each receipt, in turn.

**Test.** The regression script `fetched_receipts_unrecorded`.
