# History expired up to three days early at a month's end

**Found by** the `reports` tester and the `edges` tester, both models (reports-5, edges-7).

**How it showed.** With `'1 month 5 days'`, a version that ended on 27 January was gone on 1 March. With `'1 month'`, `advance_horizon`
to an entry of 31 January expired one of 28 January 23 hours early.

**Cause.** The periodic step subtracted the period from now, which does not invert adding it. `advance_horizon` added it to the last
entry only, though that sum can fall as the time rises.

**Fix.** One function, `period::expiry`, says when the period has passed over a time and all before it. `advance_horizon` calls it, and
the periodic step bisects it, so the two cannot disagree. The step also takes the lesser of the log's time and its own clock, so an
entry dated in the future expires nothing unasked.

**Test.** `nothing_expires_before_its_time_plus_the_period_or_a_day_after` in `crates/write/src/period.rs`, and the regression script
`retention_ends_early`.

**Cost.** What was written on a day that the later month lacks is kept up to a day longer.
