# W68: a try was told that a key exists, and then that it does not

**Found by** the `promises2` tester, a model. The fix of W4 had caused it.

**How it showed.** A try got an earlier try's `23505`, though the row had been deleted since, and then counted no such row.

**Cause.** The stored error took the place of one statement's result, while the others read today's state. Only the commit was refused.

**Fix.** After such an error a try can only roll back: any other statement gets `40001`, and takes the refusal back.

The plan was `40001` at `ROLLBACK TO`. But a nested transaction sends that on its way out too, so one repeat would have freed a request that had failed.

**Test.** `crates/session/tests/stories/refusals.txt`, from "No result of today's", and the regression `try_sees_no_one_state`.

**Cost.** None.

**What is left.** A repeat of a try that left no record always gets its error, even after results that have changed. A digest of those results gave `40001` there instead, and is undone:
it let a failed request commit (`W70-failed-request-commits.md`).
