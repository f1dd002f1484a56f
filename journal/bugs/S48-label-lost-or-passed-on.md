# S48: a batch lost its reason, and a pooler passed one on

**Found by** earlier testers and the `suspects` tester, all models.

| How it showed | Cause | Fix |
|---|---|---|
| Of a JDBC batch of 700 in autocommit, 446 rows had no reason or person | The driver ends a transaction every 255 statements, and a local setting ends with it. The server cannot tell that from a batch's true end | A write under such a setting gets `25P01`, outside `BEGIN`, unless it has an id or came in the setting's own message |
| Behind PgBouncer, Bob's write and read had Ann's labels | A plain `SET` stays on the server's connection | [A stamp that the pooler carries](../pooled-labels.md) shows when the connection changes hands |

**What the first fix missed,** as the `labelfix2` tester found. JDBC can cut a text before its first write, so queries get the `25P01` too. In its simple mode the writes are on their way before that error arrives, so they now get `55000` until a `BEGIN`.
The scripts are `jdbc_reads_use_up_person` and `jdbc_simple_batch_loses_label`, and for the stamp `date_style_drops_labels` and `pool_connect_query_loses_person`.

**Cost.** A program that pipelines a local reason or person outside `BEGIN` must add `BEGIN`, even if its driver never cuts the pipeline.

**Tests.** `tests/clients/test_labels.py` sends batches through six drivers, directly and pooled, and interleaves four pooled clients at random.
The first cases are `transactions/batch_loses_local_reason` and `access/pooled_set_labels_other_client`.
