# W18: shortening a `VARCHAR` cut earlier versions

**Found by** the `past` tester, a model.

**How it showed.** After `INT` to `TEXT` to `VARCHAR(5)`, `history()` showed 123456789 as `12345`, and `diff()` left out
the real correction to `12345`.

**Cause.** A cell of an earlier type was converted by an explicit cast to the column's newest type, length included.

**Fix.** `cell::convert` leaves the length out. The script's other case, a date that no timestamp can hold, is W12's.

**Tests.** `session/tests/stories/past_after_changes.txt`, and the script `retyped_values_cut`.

**Cost.** None. Nothing was stored wrongly, unless a cut value was copied from `history()`.
