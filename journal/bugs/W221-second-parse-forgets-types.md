# W221: asyncpg with no cache had 60 saved as 0 beside an `ALTER`

**Found by** the `poolfix2` tester, a model. It needs no pooler.

**Cause.** The driver has an unnamed statement described, parses it again, and binds by the first description. The second Parse saw the new type.

**Fix.** An unnamed statement takes over what its predecessor told, if that had the same text and never ran. It costs a comparison of the texts.

**Test.** `statements/second_parse_forgets_types`.
