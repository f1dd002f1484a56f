# W16: one fast clock on the operator's machine misdated entries and expired history

**Found by** the `log` tester, a model (log-2).

**How it showed.** `init` or `restore` ran two hours ahead. For two hours every entry got that one instant, `AS OF TIME` missed
acknowledged rows, and a restored cluster expired two hours of history too many.

**Cause.** The genesis took the clock of the one machine that made it, and times never fall.

**Fix.** A genesis takes the time of the entry before it, or zero. For logs that already have an entry dated in the future, the leader
says so in `status`, and retention asks the leader for the agreed time and takes the lesser of the two.

**Wrong guess.** A genesis dated zero looked harmless, but it counts as expired under any period, so the horizon would have left 0 as soon
as a period was set. The periodic step now ignores entries dated zero.

**Tests.** `an_entry_that_was_dated_in_the_future_expires_nothing` in `crates/write/tests/races/retention.rs`,
`a_leader_says_that_the_last_entry_is_dated_in_the_future` in the log's `clocks.rs`, and the regression script `operator_clock_dates_entries`.
`Genesis` no longer has a time for a caller to pass.

**Cost.** The genesis of a new cluster shows 1970 in `daybook.log`.
