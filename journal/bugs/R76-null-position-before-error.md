# R76: a write that is rolled back shows a NULL `_position`

**Found by** the `drivers` tester, a model.

**How it showed.** `INSERT ... RETURNING _position; SELECT 1/0` gives that row, and then the error.

**Cause.** The results before an error are sent, as in PostgreSQL, and this one never got a position.

**Fix.** Such a result keeps its place and its tag, and has no rows (`Work::hand_over`). So the error stays with its own statement. The same holds for `_time`.

**What failed.** That alone let `INSERT ... RETURNING _position; BEGIN; SAVEPOINT s; SELECT 1/0` go on from its savepoint, and commit a row that was never returned. It used to be returned with a NULL position.
With a savepoint between them, the write now gets `0A000`, as it does without the error, and the transaction cannot commit.

**Cost.** The other columns of those rows are not shown either. The tag still counts them.

**Tests.** `statements/null_position_before_error` and `statements/position_lost_before_savepoint`.
