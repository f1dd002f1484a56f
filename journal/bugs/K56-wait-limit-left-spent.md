# K56: a statement is refused before its wait limit is up

**Found by** the simulator, lately in seed 1115199069457562.

**How it showed.** After a message that ended with a query `AS OF` or a `SET`, the next got `YD003` or `40003` early.

**Cause.** The wait to confirm a held result is drawn from the limit, which was then renewed only if the last statement was the held one.

**Fix.** It is renewed whenever results have been released. There is no cost.

**Tests.** The scenario `wait-limit-after-held-result`, and `limits/as_of_leaves_wait_limit_spent`.
