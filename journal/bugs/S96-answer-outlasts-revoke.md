# S96: an answer that waits for its record can leave after a REVOKE

**Found by** a tester, a model. It is in 0.6.0 too.

**How it showed.** The log was paused, so a lookup waited for its record. Then its projection was paused, and a `REVOKE` on another projection returned. When the first one ran again, the row left.
The lookup had run before the `REVOKE`, but the manual says that a result which has taken over a second is checked again. Finished results that waited behind a slow statement or a late `Sync` left in the same way.

**Cause.** Each part checked a result when its own wait ended: a long query at each batch, a transaction before it released its results, and the connection only after the first 256 KiB.
Nothing checked after the last wait. Streamed rows, the rows of `COPY` and errors had no permit in the output at all.

**Fix.** All output leaves through one gate, `Connection::clear_span`. It waits for the records, and then checks every permit in the span if any of their statements began over a second ago.
Rows, `COPY` data, counts of uncommitted writes, and errors that may quote a row all carry a permit. The straight path sends through the same gate, and has only committed counts, which need none.
A cursor or portal whose rows are withheld is closed, since it would otherwise go on past them.

**Choices.**

- *Check every result, however prompt.* That would end connections in races that no client can tell from a slow network, so the manual's second stays.
- *A batch's own changes.* `SELECT * FROM v; CREATE OR REPLACE VIEW v ...` would have lost its first result whenever the batch took a second. So a commit excuses the permits that it has ended itself.
- *The horizon* stops only a finished `AS OF` result of which nothing has left. A query that is still running finishes, as the manual promises. So does a finished answer of `history()` or `diff()`, whose oldest position is known only inside the executor.

**What failed.** Lookups of one request were once made to [share their wait](../fewer-wakes.md) without this gate. All twenty rows then left, where 0.6.0 let one go.

**Tests.** `access/held_lookups_outlast_revoke`, and `revocations.rs` in `wire`. The simulator requires each result to go by every `REVOKE` and horizon that had returned a second before it left. The planted bug is `sql-held-reply-outlasts-revoke`, which [no seed has caught yet](../one-owner-of-replies.md#planted-bugs).
