# S19: settling a read that depends on `current_user` cleared its reader wrongly

**Found by** the `answers2` tester, a model. 0.3.0 and 0.4.0 have it too.

**How it showed.** A read through a view `WHERE pharmacist = current_user` was `possible`, and settled with no row, though the reader saw the record.

**Cause.** The statement runs again under the officer's role, and there is no `SET ROLE`.

**Fix.** `readers()` gives such a read no `position`, as it gives none to a refusal. So there is nothing to settle it at, the console offers no link, and it stays `possible`.
The test was a list of words, which [a list of what is safe](S38-settled-read-clears-reader.md) has replaced. `daybook.reads` still has the position.

**Not taken.** Refusing `current_user` under `daybook.as_of_position`, which would refuse ordinary reads of the past. Running a query as its recorded role, which is a new power.
A new `certainty`, which a query for `possible` reads would miss.

**What is left.** Records from 0.4.0 and before keep their position, since old receipts of `readers()` must replay to the same rows. The manual says that they clear nobody.

**Cost.** A read that only shows `current_user`, and does not filter by it, cannot be settled either.

**Tests.** `a_possible_read_that_asks_about_its_session_has_no_position_to_be_settled_at` in `crates/session/tests/session/read_log.rs`, and `read_log/settled_read_as_other_role`.
That script demanded the reader's rows. It now also accepts a `possible` read with no position, but not in its control.
