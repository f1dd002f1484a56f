# R76: a write that is rolled back shows a NULL `_position`

**Found by** the `drivers` tester, a model.

**How it showed.** `INSERT ... RETURNING _position; SELECT 1/0` gives that row, and then the error.

**Cause.** The results before an error are sent, as in PostgreSQL, and this one never got a position.

**Fix.** **It is open.** No fix was built. Leaving the row out would pin the error on the wrong statement.

**Cost.** None.

**Tests.** `statements/null_position_before_error`, which is expected to fail.
