# W24: an open transaction was answered below the horizon

**Found by** the `txn` tester, a model.

**How it showed.** A new query showed a deleted row, after `advance_horizon` had returned.

**Cause.** Only its reads of history looked at the new horizon.

**Fix.** Its next statement runs it again on a later snapshot. If a result differs there, a reader gets `YD002` and a writer `40001`.

**Test.** `an_open_transaction_is_not_answered_below_the_horizon` in `crates/session/tests/session/snapshots.rs`. In `stories/past.txt`, session `d` now reads history first, since a transaction whose results still hold is moved and not refused.

**Cost.** A long reader can fail if the horizon passes its snapshot. A legal hold prevents that.
