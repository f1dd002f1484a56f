# H27: a span of the history of an added key ran out of memory

**Found by** the `history` tester, a model. The fix of W20 had caused it; 0.3.0 answered.

**How it showed.** With 128 MiB and 1.5 million rows, `history('fill') WHERE _position = 6`, one row, failed with `54000`.

**Cause.** Any span listed every row changed since its start, with no regard for its end or for the memory limit.

**Fix.** It lists only the keys that have a version inside both ends. Their other holders come from the key's index, since one
that came after the span may end a delete within it. Past a sixteenth of the memory limit, the list is dropped, and the scan goes
through the whole index, as with no condition.

**Tests.** `session/tests/past_memory.rs`, and the spans of `session/tests/session/past/twins.rs`.

**Cost.** A lookup in the index for each listed key. A span with more keys than that takes about as long as all history.
