# W187: behind a pooler, 60 was saved as 0, and a result was misread

**Found by** the `suspects` tester, a model.

**How it showed.** After an `ALTER`, PgBouncer ran a client's statement on a connection that had never described it. On one that had, every client got `0A000` for as long as that connection lasted.

**Cause.** What a client had been told was kept with the connection's statement, which all of the pool's clients share.

**Fix.** A shared statement is prepared again for each turn of its connection, so it remembers no other client. [A mark](../pooled-descriptions.md) tells which descriptions this client may hold.

- A result with no description must fit all of those.
- A binary argument is read by each of their types, and is refused if two give different values.
- asyncpg's binary `COPY` is checked in the same way, if its query of the table was not prepared in this turn or on this connection.

Each refusal is the one on which drivers prepare again.

**Measured,** once, through PgBouncer 1.26.2 with eight asyncpg clients on three connections. Before, nearly every try failed from the first `ALTER` to the end of the run.
Now the four clients inside `BEGIN` got four `0A000` in all for each `ALTER`, and the others none. JDBC misread 8 of 40 results before, and none now.

**What failed.** At first a load was still refused for another client's old query on its connection. The `poolfix2` tester, a model, then found these, and each was seen to pass through PgBouncer 1.26.2 or, for the load, 1.18:

| Fault | Now | Script |
|---|---|---|
| Before version 7 there was no guard at all | The old one stays until then | `upgrade_unguards_pooled_argument` |
| A renewal kept a position, though a repeat's or a transaction's own shape is at none | It keeps the shape | `rolled_back_alter_misleads_pool`, `repeat_misleads_pooled_result`, `pooled_work_table_refused` |
| A table that had hidden another expired unseen | A table that is not in the path's first schema may have been hidden | `expired_shadow_saves_other_value` |
| A load with no cache was refused, even with no pooler | With no mark, only a query that was described under a name counts | `uncached_enum_copy_refused` |
| After a restart, a text had no shape under the mark's path | The present path is tried, unless another schema has such a table | |
| A shared `FETCH` stuck, and an `EXECUTE` was misread | A hash of their columns is kept for each client | |
| libpq was refused for types that it was never told, and JDBC for a dropped table's past | Neither is | |

The last three need the newer PgBouncer, so the project has no script for them.

The `againfix2` tester, a model, found that two of those repairs went too far:

- Any expired change of the catalog, even a new role, refused every older client. asyncpg then resent a used-up iterator, and reported success for no rows.
  Now only the text's own tables count, and its first shape is remembered (`pooled_batch_confirmed_unsaved`, `horizon_refuses_unchanged_table`, `old_probe_refuses_uncached_load`).
- The present path was trusted even where two schemas had the table (`forgotten_path_misreads_other_tenant`).

**Cost.** A cached lookup of the plan for each turn. Clients with different marks cost PgBouncer a `SET` when a connection changes hands. Neither was timed.

**What is left.** A pooler that does not follow prepared statements lets one client run another's `S_1`, which may have any text. The connection receives exactly the bytes of one direct client, so no server can tell.
The manual says to turn them off there. `statements/other_pooler_misreads_past` shows it, and `other_loader_clears_stale_copy` does for a load.
A client that holds an old and a new statement of one text sends the same bytes for both (`second_prepare_revives_stale`).
A first mark vouches for all that its client had before. That is wrong for one that stayed connected through the upgrade, or that sets `DateStyle` in PgBouncer's own spelling (`set_date_style_drops_mark`).
Starting every mark at the horizon would close that, and refuse ordinary work after each restart.

**Regressions that are kept.** With one server connection, three of those pass without the marks: two statements of one text, a client from before the upgrade, and one that sets `DateStyle`.
Each can now save 0 for 60. The old bug was worse: on a larger pool, any stale client could.

**Tests.** In `statements`: `pooled_binary_unchecked`, `pooled_result_misread_after_alter` and `pooled_clients_recover_after_alter`.
