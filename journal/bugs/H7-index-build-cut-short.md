# H7: an index build ignored its timeout, and misreported what it left

**Found by** the `known` tester, a model (finding 15).

**How it showed.** `CREATE UNIQUE INDEX` ran for seconds under a timeout of 50 ms. After a cancel its error called the index unused, and yet
it refused a duplicate.

**Cause.** The batches looked only at the cancel flag. The hint left out that writes maintain an unfinished index.

**Fix.** Each batch checks the statement's interrupt, which for a build has no server's limit. The error is still `40003`, since the first
entry has committed, and its hint says that the index may refuse a duplicate. The index is not dropped, so that the same statement can
finish it.

**Test.** `an_index_build_heeds_its_timeout_and_says_what_it_has_left` in `crates/session/tests/session/budgets.rs`, and the regression
`index_build_cut_short`.

**Cost.** A migration that sets `statement_timeout` must allow for its indexes, as on PostgreSQL.
