# W28: a table compared with its past showed no change

**Found by** the `reports` tester, a model.

**How it showed.** `rx EXCEPT rx AS OF POSITION p` gave no rows, and so did `NOT IN`, a self-join and the usual way to bring deleted rows back.

**Cause.** One clause governs the whole statement, so both sides were the past.

**Fix.** The binder notes where the text leads to each table, view and `WITH` query, and the parser where each clause stood. One that is read
both ways is refused with `0A000` and a hint. Two views that only share a source pass, as do `AT LEAST`, `diff()` and an `INSERT`'s target.

**Tests.** `session/tests/stories/expired_spans.txt`, and the script `then_against_now`.

**Cost.** A self-join that meant the past on both sides must repeat its clause.
