# W16: a clock that had been set right let a fast leader date entries 118 ms ahead

**Found by** the `core` tester, a model (core-7).

**How it showed.** A follower's clock was ahead and was corrected. Then the leader's was ahead, and entries were up to 118 ms in the future.

**Cause.** The peer's offset fell only to the upper bound of a reading, and that bound included the time for which the peer held the ping.

**Fix.** The hold is taken out of the bound. A reading that contradicts the kept bounds replaces both. A fast leader is held to 100 ms
above the *lower* bound.

**Tests.** `a_clock_that_was_set_right_leaves_nothing_behind` in `core/clock.rs`, and the regression script `corrected_clock_widens_bound`,
which now measures 99.0 ms.
