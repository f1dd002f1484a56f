# W131: a binary `COPY` saved other values after another session's change of type

**Found by** the `clients5` tester, a model.

**How it showed.** asyncpg's `copy_records_to_table` saved 60 as 0, in a transaction that had read before the column became `NUMERIC`. 0.3.0 did not. So did a new client behind PgBouncer 1.25, on 0.3.0 too.

**Cause.** The driver learns the types from a query that it only prepares, and keeps. That is described by the transaction's snapshot, or as it was first prepared, and `COPY` takes today's schema. Binary data has no types.

**Fix.** A binary `COPY` gets `0A000` while its session holds a query of its table by whose description a loaded column has another type, and has never run or has asyncpg's own text. The unnamed statement counts until the next one. The error comes where the data would load, so a repeat is still answered from its record.

**Cost.** Such a connection must drop its statements, or reconnect. That also holds after an `ALTER` between two loads, where PostgreSQL saves the wrong values.

**Tests.** `schema/copy_described_by_old_snapshot` and in `statements`: `second_describe_is_stale`, `uncached_copy_misreads_types`, `retry_skips_copy_type_check`, `run_query_escapes_copy_check` and `added_column_stops_binary_copy`.

**What failed.** A first fix compared only the description just before the `COPY`, and gave `40001`. The driver's retry used its cached description, and saved 0.
The `lead6` tester, a model, broke the second in four ways. It missed the unnamed statement, one that had been run, and any try whose id had a record. It also refused loads for queries of other columns.
The third matched the query's columns with the load's by their spelling. The `audit7` tester, a model, got past that, and had right loads refused: `starred_column_escapes_copy_check`, `copy_check_needs_same_spelling` and `run_query_refuses_right_copy`.
The fourth refused `VARCHAR` made `TEXT`, whose bytes are the same, as the `mixed7` tester, a model, showed: `varchar_to_text_stops_binary_copy`.
