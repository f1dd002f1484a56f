# Tools that read pg_catalog, and answers beside PostgreSQL's

## Emulating the catalogs

psql, SQLAlchemy and JDBC describe tables with long SQL over `pg_catalog`. There were three ways:

1. Recognise each tool's queries and answer them specially. Quick, but it breaks with each version
   of each tool, and it is a hard-coded result. Not built.
2. Store the catalog tables as rows, written by every DDL entry. `AS OF` would come free, but
   PostgreSQL's layout would be in the log for seven years, and rows cannot differ by role. Not built.
3. Make the rows from Daybook's catalog at the position read, and let the ordinary executor run the
   tools' SQL. Chosen. On its first run 33 of 34 client tests passed. psql 18 then passed the same
   psql tests but for `\l+` (one more function) and `\dx` (still refused).

An OID is a space and one byte, so nothing is stored and every projection agrees. A plan keeps its
catalog only if it reads `pg_catalog` or names `regclass`. Keeping it always would pin one decoded
catalog for each DDL version in the plan cache.

Two things needed the type system. SQLAlchemy splits `indoption` on spaces while JDBC subscripts it
from 0, so `int2vector` exists. JDBC finds key columns with `_pg_expandarray`, which returns a
record; a pair that answers to `.x` and `.n` stands in for it.

## What comparing with PostgreSQL found

The guess was that random writes and schema changes would find the bugs. They found none: 160 seeds
of 200 steps agreed. The first three disagreements were all of two known kinds, which of two faults
is reported and whether a bad constant fails when no row reaches it. The generator now avoids both,
and `docs/sql.md` lists them.

A hand-written list of some 240 odd clauses found every wrong value, and most came from the parser
and not the executor:

| Input | Was | PostgreSQL |
|---|---|---|
| `-2 ^ 2` | -4 | 4 |
| `~1 + 1`, `@ -3 + 1` | -1, 4 | -3, 2 |
| `'ab' ~ 'a' \|\| 'b'` | true | `trueb` |
| `a ISNULL` | `a`, under the name `isnull` | A test |
| `a INT AUTO_INCREMENT` | A plain column | A syntax error |
| `upper('é' COLLATE "C")` | `É` | `é` |
| `char 'abc'` | `a` | `abc` |

Random expressions had missed the first three, and the reason is a lesson: a generator that puts
brackets around everything never tests precedence. A wrapping `Dialect` could have fixed it, but would
have to forward some sixty methods. The binder instead flattens a chain and groups it again.

## Limits under a memory cap

With each node held to 1.5 GiB, 29 kinds of oversized input were refused, and then one ended the
projection: a `SELECT` of a hundred 60 MiB values. Each value was within its limit, and nothing
bounded their sum. Lists of values are now counted as they are computed, and large constants are not
folded into plans. Sort keys needed the same, and were found by the next test.

Nested calls are counted by a thread-local sum that only large values touch. Comparisons, the hottest
path, are not counted, and neither are the values that many stages of one plan hold at once.

## Fine points of drivers

The manual gives the rules. These are their corners, as built for 0.5.0.

With psqlODBC's `UseDeclareFetch=1`, close each result before the next statement. In autocommit the driver would run that statement on its cursor's
old snapshot, and ignore a failed commit. It sends the same messages with autocommit off, so while a result is open in a transaction that began
with a query, any other query, write or local `daybook.*` setting gets `0A000`, except a query `AS OF` or of `pg_catalog`. In autocommit the driver then rolls back, as after any error,
and the open result ends early with no error of its own.
The driver's cursors are known by a name that starts with `SQL_CUR`, or by this exact spelling: `declare "name" cursor with hold for`.

| An argument that is | Is read as |
|---|---|
| Of a type that the client declared | That type |
| Text, or a quoted literal given to `EXECUTE` | A quoted literal would be, under the schema that the statement runs under. So a bad one fails at Execute, and not at Bind |
| Binary | The type that the statement was described with. It is never narrowed: `n = 1.5` matches no integer |
| Any other expression given to `EXECUTE` | The type that `PREPARE` found, while the schema still wants that type, and otherwise its own |

Clients that describe each execution (libpq, psycopg) get the columns of the position read. For any other, the names and types
of each result, `FETCH` and `EXECUTE` included, must be those of the description that it was sent. Once it has been sent two that
differ, every execution of that statement needs its own.

A binary `COPY` gets `0A000` while its session holds a query of its table, with no arguments, by whose description a loaded column has another type. The query must not have been run, or must have asyncpg's text. That is how
asyncpg's `copy_records_to_table` keeps a table's types, so after an `ALTER` call `reload_schema_state()`, or reconnect.

A driver's cursor (a portal) answers under the position, person and time zone that were set when it was opened. After an error of its
own it gives `55000`. That holds for a cursor over `EXECUTE` too. Its query starts before the transaction's next write, and keeps any error for
the first fetch. The write gets only a timeout, a cancel or a limit, or any error under a request id, whose outcome that is.

After its commit, a cursor `WITH HOLD` over a table that its transaction had already changed reports that commit's position.
No position need have its rows if a later statement may have changed that table again, if the cursor also reads `history()`, the feed or a log,
or if it uses that table's `_position`, `_time`, `_actor`, `_reason` or `_person`, which are NULL until the commit.
It then reports `none`, which fails as a token, and `SHOW daybook.position` gets `0A000`. Declare it after the commit to get a position.
Any other cursor keeps its snapshot's position.

Outside `BEGIN`, a write that is read through such a cursor, as with pg-cursor or postgres.js, commits before its first row leaves, since those drivers drop a later error.
On the wire, that is a transaction's first statement and only portal, whose Execute has a row limit or a portal's name, and is followed by Flush. Further statements before Sync
are another transaction. Until that Sync, every error is `40003`, and `BEGIN` and `ROLLBACK` are refused. So is another write, if the first had a request id or a reason.

Behind PgBouncer 1.21, a query whose position is a setting, or an argument of a declared type as in JDBC, gets `0A000` if its columns have ever differed,
unless each execution is described. Under `daybook.as_of_position` even the description gets `0A000`, if today's would differ.
A local id outside `BEGIN` has other clients' writes refused (`55000`), until the pooler replaces that connection.
