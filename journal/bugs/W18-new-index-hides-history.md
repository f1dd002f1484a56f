# W18: a new index hid history from the transaction that made it

**Found by** the `past` tester, a model.

**How it showed.** After `BEGIN; CREATE INDEX ...`, `history()` and `diff()` by that column gave no rows, and an
`INSERT ... SELECT` committed the empty answer.

**Cause.** The transaction's catalog marked the index as covering the past at once. Its entries were the transaction's own
writes, and reads of the past see only what has committed.

**Fix.** A read of the past takes its indexes from the table's committed definitions, as it already did for a truncated
table. Where those have no such index, it reads the rows. This is decided when the scan runs, so it holds for a kept plan too.

**Tests.** `session/tests/stories/past_after_changes.txt`, and the script `new_index_hides_history`.

**Cost.** Each statement that reads history through an index also reads the table's definitions. In the transaction that
makes the index, such a read scans the table's history.
