# R90: a true repeat with a `COPY` is refused

**Found by** the `promises` tester, a model. **It is open,** and no fix has been tried.

**How it shows.** A repeat gets `22023` at a `COPY FROM` that had failed in a savepoint before its data. After `ADD COLUMN`, a repeated `COPY TO` of a table with a generated column gives the rows of today, and then `22023`. Nothing is written twice.

**Cause,** by reading. The error of an invitation is not noted in the record. And the query for such a table is written from the columns of today, before its text is fingerprinted.

**Test.** `transactions/repeat_with_copy_refused`, which is expected to fail.
