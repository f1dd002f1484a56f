# W68: a retry is refused if its failing statement has another place, other values and no equal detail

**Found by** the `retries6` tester, a model. The fix for [a failed request with a serial](W70-serial-and-lock-save-failed.md) had caused it.

**How it showed.** A try drew a serial, handled `23505` and was lost. Its retries got `22023` for good. In one case they left out a lookup that the first had cached, and the detail quoted the serial. In the other they got a lock, and their role is given no detail.

**Cause.** `has_met` needs the same values, the same place and shape, or the same detail.

**Open.** Neither proposal was built.

- To count any error of the same shape and constraint would save a failed request. Take an optional row A and a required row B. The first try fails at B and gives up. A is then taken and B freed. The retry handles A's error, which counts for B's, and commits. Seed 375 of the random test showed the like.
- A keyed hash of the hidden key would mend the second case. It needs a new stored field, and a way to carry the key past the check of privileges. There was no time for that.

**Test.** The regressions `cached_lookup_retry_refused` and `inserter_retry_refused_after_lock`.
