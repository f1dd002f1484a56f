# R60: a seed counts a client's late waking as a request's wait

The mistake was in the simulator's check.

**Found by** a campaign of 12,000 fresh seeds. Seed 5100005921 fails the same way on `41c00ba`.

**How it showed.** "a request waited 540ms, with a limit of 494.591ms".

**Cause.** The limit is the wait limit of 200 ms, and the 294.591 ms for which the client means to think. Its projection was starved 1 ms before the thinking was to end, so the client woke after 324 ms. The request then waited 207 ms and was refused, which is within the check's allowance. `Client::run` in `crates/sim/src/workload/writes.rs` allowed the pause that was asked for, and not the one that was had.

**Wrong guess.** That the change to slow sources and leaders had caused it.

**Fix.** The check leaves out the ticks that passed during the client's pauses, in place of the pauses that it asked for. It allows more where a client woke late, and less where the process stood still meanwhile. The request's own wait has the same limit.

**Test.** `time/seed_counts_late_client` failed before, and passes. Any change may move the seed.
