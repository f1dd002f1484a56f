# W23: past the horizon, a repeat lost its results if its table had changed and another was dropped

**Found by** the fixer of W23, a model.

**How it showed.** `40003` for `INSERT ... RETURNING`, and `42501` for a stored `23505`, with no privilege lost.

**Cause.** Once the first try's catalog had expired, nothing said which relations its names had meant ([the earlier fix](W23-repeat-denied-by-horizon.md)).

**Fix.** Version 4 of the record has, for each statement, the ids of the relations that it read and the views that it read them through. The repeat is answered if the role may read those today, and those views are unchanged.
Otherwise, and for earlier records, the earlier rules decide.

**Test.** Four more cases of `a_repeat_past_the_horizon_is_withheld_only_for_what_it_may_have_read` in `crates/session/tests/session/revocations.rs`, and the regression `repeat_denied_after_migration`.

**Cost.** Two bytes for each statement, and a few for each relation.

**What is left.** The earlier rules still decide for a statement that reads the log, the feed or a receipt, that follows a change of the schema in its own transaction, or whose own view was replaced or table dropped.
