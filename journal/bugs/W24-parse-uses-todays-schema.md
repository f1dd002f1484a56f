# W24: a transaction's own schema was not the one that it was answered by

**Found by** the `txn` tester, a model.

**How it showed.** After another session's rename, a query with a parameter got `42703` while its literal form worked. `daybook.table_id` ignored the transaction's own `DROP` and `CREATE`.

**Cause.** Parse and Describe used today's catalog, and the function used the committed one.

**Fix.** A query is prepared under its transaction's catalog, and any error comes from that too (W67). The function uses the transaction's changes.

**Test.** `a_query_is_prepared_under_its_transactions_schema` in `schema_errors.rs`, `a_transaction_knows_its_own_table_and_when_it_began` in `crates/session/tests/session/snapshots.rs`, and the regression `not_one_snapshot`.

**Cost.** None.
