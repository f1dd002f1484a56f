# W8: a JDBC follower skipped changes, after the driver's own query

**Found by** the `clients` tester, a model.

**How it showed.** At its first `JSONB` value, the driver looks the type up. That query's position replaced the feed's.

**Cause.** Every query reported a position.

**Fix.** A query of `pg_catalog` alone, with no clause, replaces no position. It still gives one to a session that has none. So `export` and the console, which
use new sessions, need no query beforehand, which would fail while the log is away.

**Test.** `a_drivers_own_query_leaves_the_position_alone` in `crates/wire/tests/wire/positions.rs`, and the regression `jdbc_follower_skips_changes`.

**Cost.** To learn where such a query is true, give it `AT LEAST POSITION`.
