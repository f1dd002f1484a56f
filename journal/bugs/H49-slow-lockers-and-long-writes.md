# H49: a slow projection's lockers failed others' writes

**Found by** the [third promise check of 0.5.0](../promise-check-0.5.0-third.md).

**How it showed.** While clients of a projection on a slow link kept locking a row, its writers on a healthy projection got `YD003`.

**Cause.** Claims were granted in order of arrival, so a quick writer waited for every slow turn ahead of it.

**Fix.** A slow projection gets [one turn at a time](../slow-projection.md#one-turn-at-a-time). That page has the figures, and why three scripts about waiting stay open.

**Test.** `availability/slow_lockers_fail_near_writers`, and `after_its_turn_a_slow_projection_lets_quick_ones_pass_and_keeps_its_own_order` in `crates/log`.

**Cost.** Between projections whose round trips differ that much, lockers are no longer served in order of arrival. The slow one's each wait about 100 ms more for each turn ahead of them.
