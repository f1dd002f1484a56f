# W29: an outer join sampled its subquery again for each outer row

**Found by** the `forms2` tester, a model.

**How it showed.** `rx LEFT JOIN (SELECT ... WHERE gen_random_uuid()::text < '8') s` saved each pharmacy as both picked and not picked. 0.3.0 had it. The first fix of W29 had cured it, and the second brought it back.

**Cause.** The planner lifted the subquery's random filter into the join's condition. Only inner joins were guarded against that.

**Fix.** A side that draws for each of its rows stays whole in an outer join too.

**Cost.** None.

**Tests.** The script `left_join_samples_again`.
