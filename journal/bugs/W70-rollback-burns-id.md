# W70: after a handled error, `ROLLBACK` left an id that could never commit

**Found by** the `third` tester, a model. The fix of W61 had caused it.

**How it showed.** A try skipped a duplicate in a savepoint, and was rolled back for another reason. Every true retry got `22023` at its commit.

**Cause.** `give_up` looked past `ROLLBACK TO` and `RELEASE`, and stored the handled error as the request's end.

**Fix.** The rule for all tries now opens `session/src/transaction/refusal.rs`. An error is the outcome only if its client cannot go on from it, or has not. So the record is
written only if the error is the last step, and only by a try that no other has overtaken and whose error is true. That deletes `has_gone_on`.

**Test.** `crates/session/tests/stories/refusals.txt`, from "One that has returned to its savepoint", and the regression `rollback_burns_id`. The story `ended` asserted the bug, and
now rolls back at once. The story `nested` has its former case.

**Cost.** A client that gives up by `ROLLBACK TO` and `ROLLBACK` leaves only the refusal. Its repeats get the error, but read afresh, and other statements can take the id.

**Not done.** A lead asked for the record after a lost connection too. The client may never have had the error, and its retry may handle it, so that would be this bug again.
