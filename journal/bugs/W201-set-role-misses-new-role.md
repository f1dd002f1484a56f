# W201: SET ROLE denied a role that had been acknowledged

**Found by** the `sqlfix` tester, a model.

**How it showed.** After `BEGIN; CREATE TABLE`, `SET ROLE` gave `22023` for a role that another connection had since made.

**Cause.** Both of its lookups used the transaction's own, older catalog.

**Fix.** The second asks the transaction, which catches up first, and keeps any error for its later runs to check.

**Cost.** One more run, only if the first lookup fails.

**Test.** `transactions/set_role_misses_new_role`.
