# With a projection down, `COMMIT` waited ten seconds for each statement

**Found by** the `guard` tester, a model (guard-3).

**How it showed.** Two replaced views and an `ALTER ROLE ... SET` took 30 s to commit.

**Cause.** Each statement began its own wait for the same entry. [More kinds of statement](S7-repeat-does-not-wait.md) had come to wait.

**Fix.** One wait serves all the statements of an entry.

**Test.** `access/each_statement_waits_again`, and `one_wait_serves_a_whole_transaction` in `crates/session/tests/session/revocations.rs`.

**Cost.** None.
