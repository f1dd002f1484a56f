# W133: a statement that was prepared inside a transaction cut its binary arguments

**Found by** the `clients5` tester, a model.

**How it showed.** A column became `NUMERIC`, and only then asyncpg prepared a statement, in a transaction that had already read or had changed the catalog. It was told `int4`, so 1.5 was saved as 1, or found the wrong row, for as long as the connection lasted. 0.3.0 has the first of the two.

**Cause.** Such a statement is described by the transaction's own schema. Only a description from a projection's local catalog was marked as possibly out of date.

**Fix.** All three are marked, with the version that they rest on. Once the types differ, the statement gets `0A000`, and drivers prepare it again.

**Cost.** None known.

**Tests.** `schema/own_schema_description_cuts_write` and `schema/snapshot_description_cuts_arguments`.
