# W68: a try is told that a key exists, and then that it does not

**Found by** the `promises2` tester, a model. The fix of W4 had caused it.

**How it shows.** A try gets an earlier try's `23505`, though the row has been deleted since, and then counts no such row.

**Cause.** The stored error takes the place of one statement's result, while the others read today's state. Only the commit is refused, so nothing is saved on those answers.

**It is open.** A fix gave `40001` to any statement after such an error, and took the refusal back. It is undone: a handler that runs a query on its way to a rollback then freed a request
that had failed (`W70-failed-request-commits-after-lookup.md`). `40001` at `ROLLBACK TO` has the same fault, since a nested transaction sends that on its way out.

**Test.** The regression `try_sees_no_one_state` shows it.
