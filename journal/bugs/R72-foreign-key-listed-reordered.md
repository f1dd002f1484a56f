# R72: a composite foreign key is listed in its parent's order

**Found by** the `drivers` tester, a model.

**How it showed.** `(y, x) REFERENCES p (b, a)` is listed as `(x, y) REFERENCES p(a, b)`. The pairs are right.

**Cause.** The catalog stores only that order.

**Fix.** **It is open.** No fix was built. It needs a new field in the stored catalog.

**Cost.** None.

**Tests.** `schema/foreign_key_listed_reordered`, which is expected to fail.
