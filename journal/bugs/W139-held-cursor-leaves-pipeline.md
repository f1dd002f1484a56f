# W139: a cursor `WITH HOLD` at the start of a pipeline was no part of its transaction

**Found by** the `clients5` tester, a model.

**How it showed.** A pipeline read a row through such a cursor and wrote it back plus one, all before one Sync. Another session's update in between was lost. 0.3.0 has it too.

**Cause.** The cursor was taken to stand alone if nothing had come before it, whatever came after.

**Fix.** It stands alone only if Sync follows.

**Cost.** In a pipeline, such a cursor's rows are all read at once, as in a block.

**Tests.** `transactions/held_cursor_leaves_pipeline`.
