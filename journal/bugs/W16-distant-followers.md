# W16: right clocks dated entries early when the replicas were over 100 ms apart

**Found by** the `known` tester, a model (known-2).

**How it showed.** At 200 ms one way, every write was dated about 100 ms before it was sent.

**Cause.** Only the lower bound of a peer's clock was kept, so a distant peer looked slow.

**Fix.** Both bounds are kept. Where they are under 100 ms apart, a peer bears out only the times that are certainly within 100 ms of its
clock. Where they are further apart, it bears out every time between them, so it can never overrule a clock that agrees with it.

**Cost.** With round trips over 100 ms, one wrong leader can be off by up to a round trip. No reading can tell that from an uneven path.

**Tests.** `no_delay_overrules_a_right_clock` in `core/clock.rs`, and the regression script `entry_time_far_followers`. The simulator's check
of early entries skipped restarted replicas, and no longer does.
