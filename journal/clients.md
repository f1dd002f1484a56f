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
