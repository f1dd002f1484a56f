# R24: a repeated psqlODBC `executemany` with `UseServerSidePrepare=0` was saved twice

**Found by** a tester, a model, as a lead.

**How it showed.** 30 rows and their repeat left 59, or 50 as an array with `BatchSize=10`.

**Cause.** The driver sends each row with literals, alone or in short scripts. No guard followed the repeat of those, since they look like ordinary writes.

**Fix.** psqlODBC is known by a query that it sends when it connects. On its connections, such a repeat refuses writes with no id that start with the same three words. A match by shape would miss a row with a NULL.

**Test.** The regression `odbc_rows_twice`.

**Cost.** After such a repeat, an ordinary write of that kind to that table gets `55000` outside `BEGIN`, until the id is set or reset or another write comes. The driver's default settings have that for a prepared statement.

**What is left.** psycopg2 sends the same, and nothing that tells it from any other client. The manual says to turn autocommit off.
