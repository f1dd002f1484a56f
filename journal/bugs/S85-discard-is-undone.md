# S85: a later error undid `DISCARD ALL`

**Found by** the `clients3` tester, a model, from an older lead. 0.5.0 has it too.

**How it showed.** A pipeline had `DISCARD ALL` and a statement that failed. The session had its old role and settings again.

**Cause.** The reset was part of the pipeline's transaction.

**Fix.** It is final at once, as in PostgreSQL.

**Test.** `access/pipelined_discard_is_undone`.
