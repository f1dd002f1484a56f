# R32: Two of the checker's own tests failed by chance

**Found by** CI, which refused a landing for it.

**How it showed.** `synced_read_lost_before_its_gap` and `synced_read_lost_after_its_gap` failed: the checker passed their doctored records.
On three fresh records both failed each time. They had passed on the records of the runs before that landing.

**Cause.** The tests were wrong, and the checker right. They lost the run's first traced read, and moved its gap away.
But the run itself wipes `proj1` after five seconds, and that real gap begins at the start. If the first read went to `proj1`, the real gap covered it.

**Wrong guess.** That a jump of that projection's clock had excused it. CI's run has no such fault.

**Fix.** The lost read is a new one, well after the run, where no real gap reaches. `synced_read_lost_with_no_gap` now removes only that read's gap.
It removed all of them, and so could be caught for another read.

**Test.** Those five doctorings, and the new `test_a_synced_read_may_be_lost_in_its_gap`, which shows that nothing but the gap decides them.

**Review.** The `core5` tester, a model, read the change and found it as strict.
