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

**What failed.** At first a load was still refused for another client's old query on its connection.

**Cost.** A cached lookup of the plan for each turn. Clients with different marks cost PgBouncer a `SET` when a connection changes hands. Neither was timed.

**What is left.** A pooler that does not follow prepared statements lets one client run another's `S_1`, which may have any text. The connection receives exactly the bytes of one direct client, so no server can tell.
The manual says to turn them off there. `statements/other_pooler_misreads_past` shows it.

**Tests.** In `statements`: `pooled_binary_unchecked`, `pooled_result_misread_after_alter` and `pooled_clients_recover_after_alter`.
