# W157: three kinds of question about an expired version get other rows (open)

**Found by** the `views6` tester, a model.

**How it shows.** No row, NULL or false, in place of `YD002`.

**Cause.**

- Two joins to one wholly expired record: a probe leaves out one history, and keeps the other, which has no row either (`plan/probe.rs`).
- A test in a window function's argument or `FILTER`: it seems to be computed in a step below the window, where the guards do not look (`bind/select.rs`).
- An `IN` in the select list: only conditions are guarded (`bind/guards.rs`).

**Open.** No fix was tried. Each needs a new guard, and the last new guards caused W150 to W153. The manual names the three.

**Test.** The script `expired_lookups_still_silent` is expected to fail.
