# W131: a binary `COPY` saved other values after another session's change of type

**Found by** the `clients5` tester, a model.

**How it showed.** asyncpg's `copy_records_to_table` saved 60 as 0, in a transaction that had read before the column became `NUMERIC`. 0.3.0 did not.

**Cause.** The driver learns the types from a query that it only prepares. That is described by the transaction's snapshot, and `COPY` takes today's schema. Binary data has no types.

**Fix.** The session keeps the last description until something runs. A binary `COPY` into that table gets `40001` if a column's type differs. That also covers a change between the two messages outside `BEGIN`, which inviting the data by the snapshot would not.

**Cost.** None known.

**Tests.** `schema/copy_described_by_old_snapshot`.

**What is left.** A driver that keeps a table's types from an earlier call is not noticed. PostgreSQL does not notice that either.
