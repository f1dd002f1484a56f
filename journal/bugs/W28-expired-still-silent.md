# W28: ten more questions about an expired span get other rows

**Found by** the `past3` tester, a model.

**How it showed.** Among them are `(id, at) IN (SELECT id, _position ...)`, `max()` or `DISTINCT ON` over a filtered history, `min(CASE ...)`, and an `OR` of request ids. Every release has them.

**Causes and fixes.**

- A row's `IN` tested each field against its list, and the key's list dropped an expired record before its position was checked. Only checked fields get a list now. `NOT IN` is checked too.
- A greatest stamp counted as a record's latest whatever had picked the versions. Now no condition beneath it, and no key, may read a column that can change, even through a computed one.
  A window's frame must hold the latest version. `_op <> 'delete'` and `_until IS NULL` keep the exemption.
- `min(CASE ... THEN _position END)` is read as a filtered `min`. Another table's value is checked in an aggregate's argument and against a `min()`, each with a probe.
- A request id counts under `OR`, and a subquery's aggregate in any comparison or list.

**Tests.** `session/tests/stories/expired_spans.txt`, and the script `expired_still_silent`.

**Cost.** "When was each record last active" needs a start after the horizon once its result is compared with an older position.

**Left.** The guard still goes by the shape of a condition, so other spellings may pass it.
