# S32: a write that was refused for its privileges listed its role as a reader

**Found by** the `audit` tester, a model.

**How it showed.** After `42501` for `UPDATE rx ... RETURNING *`, `readers('rx', 'A')` listed the role as `certain`.

**Cause.** A write's read was recorded before its privileges were tested. A query's is recorded after.

**Fix.** The same test, `Plan::check`, now comes before the record. The refusal is still recorded as one.

**Cost.** Records that earlier releases made still list such a role.

**Tests.** `read_log/refused_write_lists_reader`.
