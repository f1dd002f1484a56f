# W33: `daybook sql` reported a write that it never committed

**Found by** the `user` tester, a model.

**How it showed.** `daybook sql 'BEGIN; INSERT ...'` printed a row count and a position, exited with 0, and saved nothing.

**Cause.** The command never asked whether its script had ended the transaction, which then went with the connection.

**Fix.** A script that ends inside a transaction is refused before anything is sent. The driver does not tell a connection's state, and a refusal afterwards would leave a cut script half run.

**What failed.** The first fix let `BEGIN READ ONLY` stay open. The `tools2` tester, a model, put a write before it, which joins that transaction.

**Cost.** `BEGIN; SELECT ...` with no end is refused too, since a `SELECT` can write.

**Tests.** `a_script_that_lacks_its_commit_is_not_sent` in `crates/cli/tests/cluster/output.rs`, and the script `commands_break_their_word`.
