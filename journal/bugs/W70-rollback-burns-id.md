# W70: after a handled error, `ROLLBACK` left an id that could never commit

**Found by** the `third` tester, a model. The fix of W61 had caused it.

**How it showed.** A try skipped a duplicate in a savepoint, and was rolled back for another reason. Every true retry got `22023` at its commit.

**Cause.** `give_up` looked past `ROLLBACK TO` and `RELEASE`, and stored the handled error as the request's end. A client that gives up because of the error sends the very same messages.

**What failed.** A fix wrote no record if `ROLLBACK TO` had come, and a request that had failed could then commit (`W70-failed-request-commits.md`).

**Fix.** The two clients differ in their next try: one stops at the error again, and the other goes on. So the record is stored, but as `LeftOff`, among the refusals. Later tries are answered from it,
and other statements get `22023`, as P14 and P15 ask. One that has had its last answer and sends more then really runs, with the refusals still standing. A `ROLLBACK` with no `ROLLBACK TO` ends the request, as before.

**Test.** `crates/session/tests/session/tries.rs` (its fifth invariant), the story `off` in `refusals.txt`, and the regression `rollback_burns_id`.
The stories `ended` and `left` asserted the outcome after `ROLLBACK TO`. `ended` now has a bare `ROLLBACK`, and `left` expects NULL.

**Cost.** `request_succeeded` is NULL for such a request, where it was false, and its entry does not bear the id. That holds for every error through psqlODBC's own savepoints. It cannot be false, since the request may yet commit.
Going on takes one more commit, and one `40001` if the record has a drawn value.
