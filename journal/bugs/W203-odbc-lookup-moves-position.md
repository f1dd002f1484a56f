# W203: psqlODBC's own lookup moved daybook.position

**Found by** the `connectors` tester, a model.

**How it showed.** With `Parse=1`, rows were in neither a table's copy nor the feed from its position.

**Cause.** The driver sends `select current_schema()` to describe a result. Only one of two places that recognise drivers' queries knew that text.

**Fix.** `is_drivers_query` knows it, and the other place asks that. It costs nothing.

**Test.** `positions/odbc_schema_query_moves_position`.
