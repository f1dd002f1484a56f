# A repeat lost its results when a view gained a column, or an unrelated view changed

**Found by** the `guard2` tester, a model (guard2-6).

**How it showed.** `40003` for `INSERT ... SELECT FROM shown RETURNING k` after `shown` gained a column, and for a transaction with `CREATE TABLE IF NOT EXISTS` after another view was replaced.

**Cause.** The check of repeats lacked the rule for wider views that cursors have. It also took every `CREATE` for one that may change what a name means.

**Fix.** Repeats follow a widening as cursors do. Making a table, an index, a sequence or a role cannot take a name that meant something else, so a statement that bound before its transaction is checked by what it names.

**Test.** `access/repeat_denied_by_view_change`.

**What is left.** A statement that uses a table which its own transaction made is still withheld after any loss of `SELECT`, or a narrowed view.
