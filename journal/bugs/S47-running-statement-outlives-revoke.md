# S47: a running statement gave rows seconds after `REVOKE` had returned

**Found by** the `suspects` tester, a model.

**How it showed.** A slow `UPDATE ... RETURNING` inside `BEGIN` gave the whole table. A failed cast and a broken check each quoted a row.
Reading the code gave one more: a quick query's result, held behind a slow statement of the same message.

**Cause.** Only a stream's rows were checked again as they left. Its errors were not, and nor was anything that a transaction held.

**Fix.** `transaction/revocation.rs`. Once results have been held for a second, the transaction asks whether any of its roles has lost anything.

- If so, its held statements are checked one by one, as a cursor is. A write's error fails that check after any loss.
- If one fails, a writer runs again on a fresh snapshot, once, and so does a reader that has answered nothing. Each statement then gets exactly what it would get today.
- Any other gets `42501`.

A stream's error passes its permit like a batch, and so does a deferred key's error.

**What was rejected.** Putting `42501` in the place of a writer's result. Its id would have stayed free behind an error that says otherwise, and what a constraint's error may quote is not known from the plan.

**What the first fix broke.** It ran again after any loss at all, as often as one came. The `sqlfix` tester, a model, kept a query of 2 s from ever ending by replacing an unrelated view each second (`access/unrelated_loss_restarts_reader`).

**Cost.** A long write may run twice if its role loses a privilege meanwhile. Its commit would have made it do so anyway. A result that takes under a second still leaves under the privileges that it began with, as a query's first rows do.

**Tests.** `access/running_write_outlives_revoke`, and `no_result_or_error_of_a_running_statement_outlasts_its_access` in `crates/session/tests/session/revocations.rs`.
