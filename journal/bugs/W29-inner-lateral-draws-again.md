# A subquery whose own `LATERAL` drew a UUID drew again for each outer row

**Found by** the `values2` tester, a model. The second fix of W29 caused it.

**How it showed.** Three prescriptions, joined to four pharmacies, were saved with twelve tokens.

**Cause.** The planner took the subquery's join apart, and put its lateral member after the outer item.

**Fix.** A join that draws for each of its rows, in a lateral member or in a condition, stays whole. So it leads, or is hashed.

**Tests.** `inner_lateral_draws_again`, and the end of `crates/write/tests/scripts/draws.test`.

**Cost.** Unless it leads, such a join is computed whole and held in memory.
