# W189: a unique index whose build was cut short was listed, and admitted duplicates

**Found by** the `suspects` tester, a model.

**How it showed.** `CREATE UNIQUE INDEX` met `statement_timeout` and got `40003`. A migration then found the index in `pg_indexes` and went on, and a duplicate was saved.

**Cause.** The catalog tables listed an index from the entry that begins its build. Only `indisvalid` and `convalidated` told that it was not enforced, and few tools read those.

**Fix.** The one list of a table's indexes, from which the catalog tables are made, leaves out a unique one until it is valid, as PostgreSQL shows none before its commit.
`pg_index` alone has it, as neither valid nor unique. So the migration sends its statement again, which finishes the build or reports the duplicate.

I first hid its name from `ALTER TABLE ... SET SCHEMA` too, which uses the same list to find clashes. Reading that caller showed it.

Two other ways were weighed and not built. Dropping the index after a cancel cannot cover a lost projection, and would lose a long build that can now be resumed.
Enforcing an unfinished index would take a scan of the table for each write.

**Cost.** psql's `\d` no longer shows such an index as `INVALID`, though its name is taken. The manual has a query that lists it.

**Test.** `schema/cut_short_unique_index_stays`.
