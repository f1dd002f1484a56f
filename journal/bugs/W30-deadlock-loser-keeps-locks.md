# W30: the loser of a deadlock kept its locks if it had a savepoint

**Found by** the `txn` tester, a model.

**How it showed.** The winner waited for the whole lease.

**Cause.** Locks outlast any error that a savepoint may undo, and `40001` counted as one.

**Fix.** An error of class `40` dooms the transaction, which drops its work and its locks: see W3.

**Test.** `the_loser_of_a_deadlock_lets_go_though_it_has_a_savepoint` in `crates/session/tests/session/lock_promises.rs`, and the regression `lock_promises`.

**Cost.** None.
