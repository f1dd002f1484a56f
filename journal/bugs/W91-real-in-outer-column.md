# W91: `1.1::real IN (1.1, outer.x)` was false

**Found by** the `clients4` tester, a model.

**How it showed.** PostgreSQL gives true.

**Cause.** The items that read no column of their own query share a type. An outer query's column was counted as its own.

**Fix.** It is counted as a constant. Stored views and checks keep their reading, so there is a third.

**Test.** `crates/query/tests/query/corpus.sql`, and the regression `real_in_outer_column`.

**Cost.** New views, checks and defaults are stored with the reading `third`.
