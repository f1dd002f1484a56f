# W70: a failed request was saved after an answer that is not stored

**Found by** the `retries6` tester, a model. 0.3.0 has it too.

**How it showed.** A try failed in a branch. After a change of schema, a later one took the other branch, and was saved. It had branched on a query of `pg_catalog`, on an error at Parse, or on an answer that only the second of three tries had.

**Cause.** A try had to meet every standing error only if a stored answer differed. None of those three is stored.

**Fix.** It must also meet an error if the schema has changed since, or if it has met an earlier one (`may_differ_unseen`). Work that finds the id still set from its session's failed try is exempt.
To demand every error of every try would refuse more programs that make new values for each try, and there was no time to test that.

**Test.** The regressions `catalog_answer_passes_error`, `unprepared_query_passes_error` and `third_try_passes_second_error`.

**Cost.** In those two cases, a true retry that makes new values for the failing statement gets `22023` for good, unless it fails again on the same key.

**What is left.** A branch on a system table that changes with no change of schema, such as `pg_locks`. And a retry that does not set its id again.
