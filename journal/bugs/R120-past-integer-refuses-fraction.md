# R120 and R121: two refusals that fixes brought

**Found by** a model that reviewed the changed tests. 0.5.0 answers both. They are open.

**R120.** An untyped 1.5 for a column that was an integer at the position read gets `0A000`. Comparing it as today's numeric is what made one position give two answers, so no other fix was tried.
The changelog says to cast it. `statements/past_integer_refuses_fraction` shows it.

**R121.** A person from PgBouncer's `connect_query` cannot be told from a first client's own, so [a client with no stamp](../pooled-labels.md) gets `55000`.
Dropping the person in silence was tried first, and was worse. `transactions/pool_connect_query_is_refused` shows it.
