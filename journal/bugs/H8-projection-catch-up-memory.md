# H8: a projection that caught up took as much memory as it had missed

**Found by** the `mending` tester, a model.

**How it showed.** On entries that compress very well it took 2,177 MiB when 3 GB behind, and 5,143 MiB when 6 GB behind.

**Cause.** As [in the log](H8-catch-up-memory.md): the fetch's budget counts compressed bytes, and each parcel was unpacked whole when it arrived.

**Fix.** Blocks wait compressed (`projection/src/packed.rs`). They are unpacked while less than 32 MiB waits for the store, and what a full store has taken counts as waiting.
The projection reports to its source only what it has unpacked. Otherwise the feed would start beyond the waiting blocks, be taken for a gap, and throw them away.

**Tests.** The test in `packed.rs`, and the script `projection_catch_up_memory`.

**Cost.** While blocks wait, the thread that unpacks looks for room every 2 ms.
