# W4: a request that was refused under its id committed afterwards

**Found by** the `leads` tester, a model.

**How it showed.** A retry got `23514` in a savepoint and closed its connection. The stalled first try then committed.

**Cause.** An error in a savepoint was recorded only if its client went on to send `ROLLBACK`.

**Fix.** Before such an error leaves, a `Refusal` is committed under the id, in an entry of its own (`transaction/refusal.rs`). A try that had been given a result before it
gets `40001`. A later one gets the error at that statement. W61 has what the first version of this got wrong.

**Test.** `crates/session/tests/stories/refusals.txt`, and the regression `refused_request_commits_later`.

**Cost.** One commit for each such error.

**Changed from the plan.** If every later try simply got the error, one could handle a `23505` whose row had since been deleted, and commit on a falsehood. So a try that
goes on commits only if the error is true then. Otherwise it gets `40001` and takes the refusal back, which is safe because its client will try again.
