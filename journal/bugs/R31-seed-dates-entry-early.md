# R31: The simulator accused an entry that was rightly dated

**Found by** the simulator, in one of 20,000 fresh seeds.

**How it showed.** Seed 2710701116 ended with "an entry is dated before any clock", by 0.6 s.

**Cause.** The check was wrong. With no agreed time, the cluster's own entries repeat the last one's time, as the manual says. The check asked whether the leader lacked the time only after its step. A trace shows that it lacked it before the step, repeated the time, and had it afterwards.

**Fix.** A step that began with no agreed time is excused too, but only if the entry repeats the last one's time. As before, no step that accepts a client's proposal is excused, nor any run in which the clocks never differed.

**Cost.** None.

**Tests.** `time/seed_dates_entry_early`.

**Review.** The `core5` tester, a model, read the change. It is narrowly looser, by that one case, and cannot fail by chance.
