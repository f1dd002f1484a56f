# S41: settling a read of `history()` cleared its reader once a row had expired

**Found by** the `audit7` tester, a model.

**How it showed.** She had seen a deleted record. After the horizon passed the deletion, her read settled without it, and with no error.

**Cause.** `history()` was on the list of what gives the same rows whenever it runs.

**Fix.** Once there is a horizon, such a read has no position, and stays `possible`.

**Cost.** With retention, no possible read of `history()` can be settled.

**Tests.** `read_log/settled_history_loses_expired_rows`.
