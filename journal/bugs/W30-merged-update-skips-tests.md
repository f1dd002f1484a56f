# W30: a merged update passed the row limit, and its own transaction's check

**Found by** the `txn` tester, a model.

**How it showed.** Two updates of 10 MiB each made a row of 20 MiB. An update kept a value that broke the `NOT VALID` check which its transaction had added.

**Cause.** The leader did not know the limit. And merging assumes that the newer row met the same constraints, which is false under an uncommitted schema.

**Fix.** A merged row past the limit is a conflict, so the statement runs again and is refused. An update after the transaction's own schema change is never merged.

**Test.** `a_merged_update_meets_the_row_limit_and_its_transactions_own_checks` in `crates/session/tests/session/lock_promises.rs`, and the regression `rebase_skips_tests`.

**Cost.** None measured.
