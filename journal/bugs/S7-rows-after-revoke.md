# Portals of `RETURNING` and of receipts outlived `REVOKE`

**Found by** the `guard` tester, a model (guard-5).

**How it showed.** Each gave the rest of its rows after `REVOKE` had returned.

**Cause.** Only a query's result carried its needs, and those knew nothing of what `daybook.receipt()` reads.

**Fix.** A write's rows carry needs too, and so do a repeat's stored rows. A receipt can read anything, so its cursor ends when the role loses any table or view,
also by way of the view's owner or a replacement.

**Test.** `access/rows_after_revoke`.

**Cost.** A cursor of receipts, or of a repeat's rows, also ends for a loss that has nothing to do with it.
