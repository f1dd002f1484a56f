# A view that read `TABLE t` changed its meaning

**Found by** the `schemas` tester, a model.

**How it showed.** `DROP COLUMN` succeeded, and the view's `mg` then showed the next column's values.

**Cause.** `TABLE t` took every column without noting a use, as `*` does.

**Fix.** It notes them.

**Test.** `crates/write/tests/scripts/view-uses.test`.

**Cost.** None.
