# R9: a transaction in one piece got `40001` if it had `LOCK TABLE` or `NOWAIT`

**Found by** the `races` tester, a model.

**How it showed.** Six clients each updated one row with `RETURNING`, and then locked a table of their own. Over half of the transactions failed.

**Cause.** Both statements released the results before them, so that a refusal would not be taken for an earlier statement's error. Those results then counted as seen.

**Fix.** They release nothing. Since W3, an error confirms and gives the results before it by itself.

**What remains.** `PREPARE`, `DEALLOCATE`, cursors and `COPY` still release, since they cannot be taken back if an earlier statement fails on a later run. The manual says so.

**Test.** `a_lock_in_one_piece_shows_no_earlier_result_before_the_commit` in `crates/session/tests/session/lock_promises.rs`, and the regression `one_piece_gets_40001`.

**Cost.** None.
