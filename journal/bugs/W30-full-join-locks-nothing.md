# W30: `FOR UPDATE` over a `FULL JOIN` locked nothing

**Found by** the `races` tester, a model.

**How it showed.** Another client updated the returned row at once.

**Cause.** The join carries only named columns. The key came out NULL, as for an outer join's missing row.

**Fix.** It is refused with `0A000`, as in PostgreSQL. A table that is joined afterwards can still be locked with `OF`.

**Test.** `a_full_join_refuses_to_lock_its_own_tables` in `crates/session/tests/session/lock_promises.rs`, and the regression `full_join_locks_nothing`.

**Cost.** None.
