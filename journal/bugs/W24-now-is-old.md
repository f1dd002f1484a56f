# W24: `now()` in a query about the present was many seconds old

**Found by** the `record`, `leads` and `promises` testers, models.

**How it showed.** An expired prescription was listed as valid, beside a slow clock on the projection or a slow commit.

**Cause.** The projection's own clock decided whether the last entry was too old. The query then took any later entry, even one that had been on its way for seconds.

**Fix.** The present is the log's clock at the last commit point, plus the monotonic time since. The query waits for an entry within a second of that.

**Test.** `now_goes_by_the_logs_clock_and_not_by_the_projections` in `crates/session/tests/session/snapshots.rs`, and the regressions `now_stale_with_slow_clock` and `now_is_an_old_entrys`. The slow commit has only its script.

**Cost.** Behind a slow commit, such a query waits for one more entry.
