# W70: a retry that leaves the failed statement out by its own choice is saved

**Found by** the fixer of W70, a model, by reading.

**How it showed.** A try got `23505` in a savepoint, and lost its connection. Its retry did not send that statement, and committed.

**Cause.** A try is held to a stored error only if something that the server gave it may have sent it another way.

**Fix.** **It is open.** Four fixes each widened that rule, and each refused true retries: one that makes new values for the failing statement cannot be told from this.

**Cost.** None.

**Tests.** `transactions/own_branch_passes_error`, which is expected to fail.
