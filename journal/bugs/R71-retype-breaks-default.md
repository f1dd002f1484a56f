# R71: a change of type left a default that no insert could use

**Found by** the `schemas` tester, a model.

**How it showed.** After `DATE DEFAULT '302027-01-05'` became `TIMESTAMP`, each insert that used it got `22008`. 0.3.0 refused the change.

**Cause.** The fix that keeps a default's meaning wraps it in a cast, which was bound and never computed.

**Fix.** A constant default is computed, and its error refuses the change.

**Cost.** None known.

**Tests.** `schema/retype_breaks_default`.
