# W221: asyncpg with no cache had 60 saved as 0 beside an `ALTER`

**Found by** the `poolfix2` tester, a model. It needs no pooler.

**Cause.** The driver has an unnamed statement described, parses it again, and binds by the first description. The second Parse saw the new type.

**Fix.** An unnamed statement takes over what its predecessor told, if that had the same text and never ran. It costs a comparison of the texts.

**What failed.** The `againfix2` tester, a model, found that a statement with a Describe of its own took over the old description too, and was refused. It no longer does.
The driver's lookup of an enum replaces the unnamed statement, so a load went unchecked. The connection now keeps the columns that it told for the next load.

**What is left.** After that lookup, a binary argument is still unchecked (`uncached_enum_saves_other_value`). So is each run of a statement after its first
(`uncached_statement_reused_saves_other_value`), since a client that never saw the description sends the same bytes.

**Tests.** In `statements`: `second_parse_forgets_types` and `fresh_prepare_inherits_stale`.
