# R10: SIGTERM did not send away an idle session that had last run `executemany`

**Found by** the `clients` tester, a model.

**How it showed.** The stop took its whole five seconds, and the connection was dropped with no `57P01`.

**Cause.** psycopg ends its pipeline with a Flush, and any message made the session count as busy.

**Fix.** Flush, and the rest of a failed `COPY`, leave it idle. That came with the fix of W4, and was noticed only when this script began to pass.

**Cost.** None.

**Tests.** The script `idle_session_not_sent_away`.
