# W16: a dead replica vouched for a leader whose clock drifted

**Found by** the `clocks` tester, a model, in the first fix of W16.

**How it showed.** With one follower dead and the leader's machine 1.5% slow, rows were dated up to 420 ms before they were sent.

**Cause.** A silent peer's clock counted in full for 30 s, carried forward on the leader's own. So it agreed with the leader by construction.
I had seen that this grows without bound, and wrongly took 30 s of it for small.

**Fix.** A silent peer's tolerance shrinks by the most that the two clocks can have drifted, 2%. After 5 s it has no say.

**Cost.** A leader that has had no echo from a majority for 5 s refuses proposals until the next one.

**Tests.** `a_dead_peer_does_not_bear_out_a_drifting_clock` in `core/clock.rs`, and the regression script `dead_peer_vouches`.
