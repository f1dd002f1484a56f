# W129: two edges of time differ from PostgreSQL

**Found by** the `drivers` tester, a model.

**How it showed.** `PT59.9999995S` is a microsecond less. The `answers` tester, a model, found that `age()` across a repeated hour has the wrong sign.

**Cause.** PostgreSQL rounds an ISO duration's seconds through one float, which lies just above the half. `age()` subtracts the fields of local times, as PostgreSQL does, whose size is as odd there.

**Fix.** **It is open.** No fix was built. Either would change what stored views and checks compute, so it needs a new reading of stored text, and so a new cluster version.

**Cost.** None.

**Tests.** `queries/time_edges_differ`, which is expected to fail.
