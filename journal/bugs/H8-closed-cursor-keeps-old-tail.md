# H8: an idle transaction kept an old tail after its cursor was closed

**Found by** the `memory1` tester, a model. It is a case that [the fix for idle transactions](H8-idle-transactions-pin-store.md) missed.

**How it showed.** 45 idle transactions, each of which had moved to a later snapshot with a cursor open and then closed it, held 900 MiB.

**Cause.** The `Recheck` of the cursor's later rows keeps a copy of the run, with its snapshot. Nothing dropped, renewed or counted it.

**Fix.** A waiting transaction drops the rechecks of queries that have ended with no rows left to compare, and pins the others.

**Tests.** `a_closed_cursor_holds_no_tail_of_the_snapshot_that_its_transaction_moved_to` in `crates/session/tests/session/pins.rs`, and the script `closed_cursor_keeps_old_tail`.

**Cost.** An open cursor of such a transaction counts both of its snapshots.
