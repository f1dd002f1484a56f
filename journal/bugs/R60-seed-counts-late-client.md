# R60: a seed counts a client's late waking as a request's wait

This is still open. The mistake is in the simulator's check.

**Found by** a campaign of 12,000 fresh seeds. Seed 5100005921 fails the same way on `41c00ba`.

**How it showed.** "a request waited 540ms, with a limit of 494.591ms".

**Cause.** The limit is the wait limit of 200 ms, and the 294.591 ms for which the client means to think. Its projection was starved 1 ms before the thinking was to end, so the client woke after 324 ms. The request then waited 207 ms and was refused, which is within the check's allowance. `Client::run` in `crates/sim/src/workload/writes.rs` allows the pause that was asked for, and not the one that was had.

**Wrong guess.** That the change to slow sources and leaders had caused it.

**What is left.** The check could count only the ticks outside the client's pauses. That makes it pass more runs, so it was not done without a review.

**Test.** `time/seed_counts_late_client`. Any change may move the seed.
