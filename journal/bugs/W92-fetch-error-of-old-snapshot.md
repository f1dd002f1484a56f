# W92: a `FETCH`'s error quoted a value from below the horizon

**Found by** the `core4` tester, a model.

**How it showed.** A reader's transaction had moved past the horizon, and been shown a corrected value. Its cursor then failed on the old one.

**Cause.** A cursor's rows were compared with the transaction's new snapshot before they left. The error that ended them was not.

**Fix.** It is, for `FETCH` and for portals, unless it says nothing of the data. If the new snapshot does not give it too, the refusal takes its place.

**Test.** `a_cursors_error_is_checked_where_the_horizon_has_moved_it` in `crates/wire/tests/wire/portals.rs`, and the regression `fetch_error_of_old_snapshot`.

**Cost.** None.
