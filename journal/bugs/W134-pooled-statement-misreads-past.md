# W134: through PgBouncer 1.21 or later, JDBC misread `AS OF POSITION ?`

**Found by** the `clients5` tester, a model.

**How it showed.** With JDBC 42.5.5 and PgBouncer 1.25.2, a quantity of 60 was read as 0, and one column as another.

**Cause.** JDBC keeps the description of the position that it first read. PgBouncer runs the statement on any connection, where the client was taken to expect today's columns.

**Fix.** A statement that PgBouncer has named, and whose position is a setting or an argument with declared types, runs without its own description only if its columns are the same under every retained definition. Otherwise it gets `0A000`. Refusing only where the connection had sent no description would miss one that it had sent to another client.

**Cost.** Each such run reads the catalog's history. At first it also refused asyncpg for good, as the `lead6` tester, a model, showed (`statements/pooled_past_query_refused`). asyncpg declares no types, and has only today's description.

**Tests.** `statements/pooled_statement_misreads_past`, which sends PgBouncer's messages itself.

**A description under `daybook.as_of_position` that is used without it** (`statements/pooled_statement_misreads_present`). The same comparison for reads of the present would refuse every pooled `SELECT *` of a table that has ever been altered.
So the description itself gets `0A000`, if today's would differ. That also refuses a driver that describes each run and was safe, since nothing shows that it will go on doing so.

**What is left.** Other poolers are not recognised. The manual says to turn prepared statements off for them.
