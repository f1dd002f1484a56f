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

## One rule for the rest

Three more scripts showed state that was still kept with a connection. Now all of it follows the client.

| Script | Fault | Now |
|---|---|---|
| `other_pooler_misreads_past` | Behind PgBouncer 1.18, one client ran another's `S_1` | A named statement belongs to the client that parsed it. Any other gets the error on which drivers prepare again |
| `other_loader_clears_stale_copy` | Another client's query of the table vouched for a load | That query is noted in its own client's mark. The projection's list of such queries is gone |
| `set_date_style_drops_mark` | A `SET` in PgBouncer's spelling passed for a new client | It keeps the mark's age, which is also safe for a newcomer |

**What failed.** The `sqlfix3` tester, a model, found that a client's own `SET DateStyle='ISO';` then disowned its statements (`own_datestyle_disowns_statements`). After a `SET` with no stamp, owners are not checked until a stamp comes back.

**A wrong guess.** The first was thought to have the bytes of one direct client. But 1.18 carries the stamp too, though it does not follow statements.

**Cost.** A client that names a statement gets a mark of its own, so PgBouncer 1.18 sends a `SET` whenever its connection changes hands.

## Judging by values, in 0.6.0

`second_prepare_revives_stale` saved 60 as 0: its client had a text described again, and then ran its older statement. No refusal mends that, since the client can keep that statement through any number of them. Only the end of its connection takes it away.

A projection now remembers the types that it has told the clients of one age for a text. If a binary argument is another value by one of those, nothing runs and the connection ends. Its next one has a new mark, and is served.
Few values are in doubt, since an `ALTER` only widens, and mostly changes the length too: a zero with decimals after `bigint` became `numeric`, and a text that has the old type's form.
A client with no cache is not asked about the run that follows its own description.

**Cost.** A pooled client that was connected across the `ALTER`, and has dropped its old statement, loses its connection once if it sends such a value. A pooled Bind of a renewed client has one more cached lookup.

**What failed.** At first those types came from the catalog's history. The `sqlfix4` tester, a model, showed that this cut off clients that nobody had told the old type (`untold_client_loses_connection`),
and missed a later path and expired history (`old_statement_still_saves_wrong_value`).

**Left.** A client with no cache that prepares a text, and then runs its older statement first, sends what every ordinary one does (`unrun_prepare_revives_stale`). A projection that did not give the older description knows nothing of it.

**Test.** `older_statement_saves_other_value`.

## Why no server can serve both

In each pair the server gets the same bytes, and the first client must be served.

| Right | Wrong |
|---|---|
| A client has a text described before an `ALTER`, drops that statement, has the text described again, and binds the new one | It keeps the first statement too, and binds that (`second_prepare_revives_stale`) |
| A new client has one text described here and another on a second projection, and binds that one here | A client from before version 7 has one text described here, and binds another by a description from before the `ALTER` |
| One direct client parses `S_1` and binds it | A pooler that follows neither statements nor `DateStyle` lets a second client bind it |

In the first pair, PgBouncer gives both statements one name, since it names them by their text, and it answers Close itself. A result's Bind has no types at all.
Nor does an argument help if its column was dropped and added with another type of the same length, or is another table's under another path: then every value is in doubt. The wrong client may keep its old statement for any length of time, so a rule that ever serves the right one serves it too.
`pooled_clients_recover_after_alter` is the right one. 0.5.0 passed the script on a pool of one connection only by refusing both for good.

Two ways round were weighed for 0.6.0, and not built:

- End a client's connection whenever it is told a second shape. Then each `ALTER` cuts off every client that uses the table, and no driver retries that.
- Keep the old types until the client has been refused once. That passes the script, but not a client that is refused and still keeps its old statement.
  It also adds refusals in the middle of a batch, after which asyncpg reports success for rows that it has skipped.

So for results the choice is between that and a misreading: a server sees only the bytes, and can only answer, refuse or hang up. A refusal leaves the wrong client able to send the same bytes again.
The third pair has no script, since its two sides differ only inside the pooler.

## The rule of 0.7.0: hang up

Judging by values left two scripts open, and could never cover a result, or a column that came back with another type of the same length. So the first way round was taken after all, narrowed to the clients that can be wrong.
Once a client has been told two binary forms for one place of a text, by Describes of an unnamed or a pooled statement, its next binary use of that place ends its connection with `57P01`. The comparison of old and new values is gone.

That needs to know what *this* client was told:

| Option | Verdict |
|---|---|
| What the clients of one age were told, as in 0.6.0 | Without values to narrow it, one rolled-back `ALTER` would cut off every client of that age, and their next connections too |
| Every form in the catalog's history since the client's age | It is right on any projection, but cuts off clients that were never told the old form (`untold_client_loses_connection`) |
| A ledger for each client, on the projection | It is exact, but a restart or a second projection would not know the older description |
| The ledger, with a count of its entries in the mark | Chosen. Where the counts agree it is exact. Where they do not, the history stands in |

A mark from 0.6.0 has no count, so a client that stays connected through the upgrade goes by the history. Renewals moved into the ledger, since one that outlived its forms would vouch for the older statement.
A column's name is part of its form: after `DROP note, ADD evening`, an older `SELECT *` would read one dose as another. tokio-postgres has an unnamed statement described after Bind, which is as good as describing the portal.

**Cost.** A pooled client that has a statement described now has a mark of its own, so PgBouncer sends a `SET` whenever its connection changes hands. That was not timed.
A client that really uses one text with two forms, by turns, is cut off each time: two tenants' tables that differ, or two cursors of one name. It has the bytes of the wrong client in the first pair above.

**Limits.** The server gets no sign of these:

- The third pair above: a pooler that follows neither statements nor `DateStyle`.
- A pooled client whose ledger is incomplete, if the form that it was told elsewhere is not in its history: it was of another path, or of a transaction's own `ALTER`, or the client began under `daybook.as_of_position`.
  Its mark and its Bind are those of a client that was told some other text there, and the mark has no room for a list.
- A pooled client that itself sends `SET DateStyle='ISO';`, spelt exactly as PgBouncer announces a newcomer, between the two descriptions.

**What failed.** At first such a newcomer went by the history from the age that it inherits. `pooled_clients_recover_after_alter` showed a new client cut off, and its successors would have been too.

At first no description under `daybook.as_of_position` counted, so that the past could never end a connection. A tester, a model, then had an insert described under that setting and ran it at the present: 5 was saved as 0.00000, where 0.6.0 had ended the connection.
Parameters now always count. So a client that uses one text at positions on both sides of a change of a parameter's type must connect again. Columns of the past still do not count.

**A full ledger.** At first a ledger started again at 128 KiB, which is about 1,000 texts. The history then stood in, but it knows neither another path nor a transaction's own `ALTER`.
So a direct client could still save a wrong value. Reading the code showed a second way: the restart also forgot that a text already had two forms. Another guard refused that case in the script.

| Option | Verdict |
|---|---|
| Never forget, and hang up at a limit | It is simple, but it would cut off every script that writes its values into the text, again and again |
| A Bloom filter of forgotten texts | Such a script fills it, and then every text is in doubt |
| Forget only what can be worked out again | Chosen |

When a text is first described, it is also planned under the present path and committed catalog. If that gives the same forms, the pair is its *origin*, and the entry may be dropped as long as the origin is kept.
A text with no entry is planned under each dropped origin, of which there are at most 16. Every other entry stays, up to 1 MiB. Beyond that the ledger vouches for nothing, and the next binary use ends the connection.
A client with many texts can now be cut off once for a text that it was never told, if an `ALTER` changed that text's forms after one of its origins. The extra plans were not timed.
`many_texts_revive_stale` has six cases, and a test of the ledger requires that every text is kept or has a kept origin.

**Tests.** `two_forms_end_connection`, `past_description_saves_wrong_value` and `past_description_revives_stale`.

**A lead that did not repeat.** JDBC's batches in autocommit were said to misread generated keys beside an `ALTER`. They were right after six kinds of change, with cold and warm statements, and in 648 batches that raced 60 changes of a type.

**Tests.** In `statements`: the scripts above, `pooled_binary_unchecked` and `pooled_result_misread_after_alter`.
