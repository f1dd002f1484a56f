# R75: two descriptions differ from PostgreSQL's

**Found by** the `last2` tester, a model.

**How it showed.** A parameter of `DECLARE` is described as `unknown`. The `clients` tester, a model, found that a binary `indkey` starts at 1.

**Cause.** The query of a `DECLARE` is bound only when it runs. Arrays have no lower bound of their own.

**Fix.** **It is open.** No fix was built. No driver that was tried fails on either.

**Cost.** None.

**Tests.** `statements/descriptions_differ`, which is expected to fail.
