# W16: one slow clock misdated entries, while one of three replicas was down

**Found by** the `known` tester, a model (known-1).

**How it showed.** With one replica down for 30 s and a follower an hour slow, an `UPDATE` was dated 33 s early, so `AS OF TIME` showed it
before it was sent.

**Cause.** The leader took the median of the clocks that it had heard, and of two it took the lower.

**Fix.** A time needs a majority of all the replicas. With none, the leader refuses proposals as busy and says why in `status`. Its own
entries take the last entry's time, so elections and reads go on.

**Departure from the design.** It would remember a silent peer's bounds for good, widened for drift. They are kept on the leader's own
clock, so as they widen they come to bear out whatever the leader says, and a leader 10 s slow would win against a right follower. They
count for less as they age, and after 5 s not at all.

**Cost.** Writes get `YD003` while no majority of the log's clocks agrees.

**Tests.** `two_clocks_that_differ_refuse_writes_until_a_third_decides` in the log's `clocks.rs`, the unit tests of `core/clock.rs`, and
the regression script `one_slow_clock`. The simulator let any one slow clock excuse every early entry, and now needs two beyond 100 ms.

**Fault tests that changed,** because they demanded writes with no majority of right clocks:

- The simulator and the log's random test set a bare majority of the log's clocks right when they heal. The others stay wrong.
- The simulator's wall clocks drifted by up to 0.5% without end, so after 20 s no two need agree. 2 of 1,500 fresh seeds (7100701 and
  7101054) then waited for ever, rightly. A bare majority of the log's wall clocks is now stepped back each time that it has drifted 50 ms.
  All other clocks drift as before, and jumps are unchanged.

The `clocks` tester, a model, reviewed both. The first version stepped back every clock, which it rightly called looser than needed. It also
noted that healing never leaves a wrong clock inside the leader's only quorum. The log's `clocks.rs` now tests that case.
