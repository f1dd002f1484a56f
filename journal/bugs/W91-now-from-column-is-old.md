# W91: `'now'`, cast from a column, was as old as the last entry

**Found by** the `clients4` tester, a model.

**How it showed.** On an idle cluster it was seconds old.

**Cause.** Only a query that was sure to read the clock asked for a new entry.

**Fix.** So does one that may. The two cases are now one flag.

**Test.** The regression `now_from_column_is_old`, which a slow machine cannot fail.

**Cost.** A query that casts stored text to a date or a time adds an entry a second on an idle cluster, and needs the log as `now()` does.
