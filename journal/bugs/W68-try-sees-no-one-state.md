# W68: a try was told that a key exists, and then that it does not

**Found by** the `promises2` tester, a model. The fix of W4 had caused it.

**How it showed.** A try got an earlier try's `23505`, though the row had been deleted since, and then counted no such row.

**Cause.** The stored error took the place of one statement's result, while the others read today's state. Only the commit was refused.

**Fix.** After such an error a try can only roll back: any other statement gets `40001`, and takes the refusal back. A refusal also keeps a digest of the answers before it. In a savepoint,
a try whose earlier answers differ gets `40001` in the error's place. So what it is shown is what the first try was shown, or else today's state.

The plan was `40001` at `ROLLBACK TO`. But a nested transaction sends that on its way out too, so one repeat would have freed a request that had failed.

**Test.** `crates/session/tests/stories/refusals.txt`, from "Or it may be giving up", and the regression `try_sees_no_one_state`.

**Cost.** 19 more bytes in a refusal. A try that is sent in one piece can get that `40001`, since the results that changed are those that its first try saw.

**What is left.** An error before the first write, outside a savepoint, ends its try. A repeat always gets it, even after results that have changed.
