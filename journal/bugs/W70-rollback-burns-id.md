# W70: after a handled error, `ROLLBACK` left an id that could never commit

**Found by** the `third` tester, a model. The fix of W61 had caused it.

**How it showed.** A try skipped a duplicate in a savepoint, and was rolled back for another reason. Every true retry got `22023` at its commit.

**Cause.** `give_up` looked past `ROLLBACK TO` and `RELEASE`, and stored the handled error as the request's end.

**It is open.** A fix wrote the record only if no `ROLLBACK TO` had come. It is undone, since a request that had failed could then commit (`W70-failed-request-commits.md`).

**Why it stays.** A client that handles the error and then rolls back sends the same messages as one that gives up because of it: `ROLLBACK TO`, `RELEASE`, `ROLLBACK`. For the second, P14 and P15
ask for a recorded outcome that stands. Letting a later try that goes on replace that record would commit under an id for which `request_succeeded` has said false.
The refusal writes nothing. Once `request_succeeded` gives false, the work can be sent under a new id.

**Test.** The regression `rollback_burns_id` shows it.
