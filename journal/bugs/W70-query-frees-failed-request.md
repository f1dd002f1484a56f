# W70: a locking query, between a stored error and `ROLLBACK`, freed a request that had failed

**Found by** the `last2` tester, a model. 0.4.0 has it too. The `core4` tester, a model, showed it with a plain query after any change of the schema (`schema_change_frees_failed_request`).

**How it showed.** A repeat got the first `23505`, and then `40001` at its handler's `SELECT ... FOR UPDATE`. The next try saved the row.

**Cause.** A run that was made again did not get the stored error again, so its results differed. And any `40001` took the refusal back.

**Fix.** Five changes had each mended one order of messages, so I first wrote down what an id must keep:

1. The writes of one try are saved, once, if any try is told so, and none otherwise.
2. A request that a try has given up for an error is never saved.
3. What `request_succeeded` has said stays so.
4. A try's answers are all true of one state. Those of the one that commits are true then.
5. Once nothing changes, the program ends with a commit or an error of its own.

Only a commit shows that a client has not given up. So by 2, only a `40001` at the commit takes refusals back, and only those that the try had known of from its start, or made.
By 5, no refusal may then cause an error before the commit. So later runs keep the earlier try's answers (`W68-try-sees-no-one-state.md`), and a new error of such a try is recorded as one more refusal, where it used to become `40001`.

**Test.** `crates/session/tests/session/tries.rs` checks all five over 300 seeded programs, whose tries handle errors, give up, roll back, are canceled, lose their connection or stall before the commit.
The story `state` in `refusals.txt`, and the regression `query_frees_failed_request`.

**Cost.** A try that has handled an error, and then gets `40001` before its commit, no longer frees the request. If its earlier answers have changed, the next try gets them again and `40001` at its commit, and the third is free.
