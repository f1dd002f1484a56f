# W91: `INSERT ... VALUES ... LIMIT` saved other text than PostgreSQL

**Found by** the `clients4` tester, a model.

**How it showed.** `VALUES ('01'), (2) LIMIT 2` saved `01` in a text column, not `1`.

**Cause.** Only `ORDER BY` kept a `VALUES` from taking its columns' types.

**Fix.** So do `LIMIT`, `OFFSET`, `FETCH` and its own `WITH`.

**Test.** The regression `limited_values_keep_text`.

**Cost.** Quoted values in such a list are text, so one for a date needs a cast, as in PostgreSQL.
