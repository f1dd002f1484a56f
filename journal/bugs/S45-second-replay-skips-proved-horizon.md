# S45: the replay with all history skipped the check of an unproved horizon

**Found by** the `views7` tester, a model.

**How it showed.** After a restore, a receipt with a horizon that never was passed, with the false note that the answer is the same under the proved one.

**Cause.** The fix of W150 returned before that check.

**Fix.** The check comes first.

**Cost.** None known.

**Tests.** `evidence/second_replay_skips_proved_horizon`.
