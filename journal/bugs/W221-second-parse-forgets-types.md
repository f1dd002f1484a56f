# W221: asyncpg with no cache had 60 saved as 0 beside an `ALTER`

**Found by** the `poolfix2` tester, a model. It needs no pooler.

**Cause.** The driver has an unnamed statement described, parses it again, and binds by the first description. The second Parse saw the new type.

**Fix.** An unnamed statement takes over what its predecessor told, if that had the same text and never ran. It costs a comparison of the texts.

**What failed.** The `againfix2` tester, a model, found that a statement with a Describe of its own took over the old description too, and was refused. It no longer does.
That rule also missed a statement's later runs, and any first run that followed the driver's lookup of an enum.

**Second fix.** The client's [mark](../pooled-descriptions.md) notes each description of an unnamed statement with no declared types. When such a text is parsed again with no Describe, it is checked as a pooler's shared statement is.
So a client that never saw the description is told apart from one that did, behind PgBouncer too. The connection's own note for loads is gone.

**Cost.** Cached lookups for each such description. After a change of the catalog, the first use of each text plans it under its tables' earlier definitions. Neither was timed.

**What is left.** A client that has the text described again, and then runs its older statement, sends the bytes of one that runs the newer. [W187](W187-pooled-statement-after-alter.md) has the proof.

**Tests.** In `statements`: `second_parse_forgets_types`, `fresh_prepare_inherits_stale`, `uncached_enum_saves_other_value` and `uncached_statement_reused_saves_other_value`.
