# R90: a true repeat with a `COPY` was refused

**Found by** the `promises` tester, a model.

**How it shows.** A repeat gets `22023` at a `COPY FROM` that had failed in a savepoint before its data. After `ADD COLUMN`, a repeated `COPY TO` of a table with a generated column gives the rows of today, and then `22023`. Nothing is written twice.

**Cause,** by reading. The error of an invitation is not noted in the record. And the query for such a table is written from the columns of today, before its text is fingerprinted.

**Fix.** An invitation's error is recorded as an error at Parse is, and a repeat is given it before it looks at any table.
A repeated `COPY TO` writes its query from the columns of the first try's position. The record's format is unchanged.

If that position has expired, it tries the columns of each stored result, and `*`, and takes the query whose fingerprint the record has.
The fix of R93 blanked those names, which CI caught. A request's `COPY` of listed columns now keeps them.

**Tests.** In `transactions`: `repeat_with_copy_refused` and `expired_copy_repeat_refused`.
