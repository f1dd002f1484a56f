# An answer keeps its grounds

A cursor, a slow result and a repeat each had a rule of their own for whether rows may still leave. The repeat's planned its statement again against old catalogs, and guessed once those had expired.
Where a rule could not tell, it let rows out (S51, S62, S64) or counted the loss of any table (R85).

Now each run of a statement has a permit, which lists its *grounds*: the ids of the tables and columns that it and its policies read, digests of those policies and of its views,
and what it came upon as it ran, such as the feed's tables and the answers of `pg_has_role`. `Ground::check` judges one by today's catalog alone. A request's record stores them with each step that shows rows.

**No cluster version was needed.** The grounds follow all that 0.5.0 reads of a record, and it ignores them. `upgrades/stored_answers_cross_releases` shows both directions.

**The broad rule stays for unknown grounds:** older records, a constraint's details, and a view that asks about privileges. It refuses if the role has lost anything, unless the record's relations can all be read whole.
An older record's grounds are first sought by planning it again, if one retained catalog gives its plan.

**Rejected.** A digest of the rows that a view read would tell, past the horizon, whether they still stand. Every first try would pay a second scan for it, to spare a rare repeat a `40003`.
