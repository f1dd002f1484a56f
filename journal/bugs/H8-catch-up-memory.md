# H8: a log replica that caught up took as much memory as it had missed

**Found by** the `log` tester, a model.

**How it showed.** On entries that compress very well it passed 1.5 GiB, against about 210 MiB on its peers.

**Cause.** The fetch's budget counts compressed bytes, and each parcel was unpacked when it arrived.

**Fix.** Parcels wait compressed, cut into parts of about 16 MiB of entries. About 64 MiB are unpacked at a time, and none while 128 MiB wait for the disk.

**Tests.** The test in `crates/log/src/storage/catch_up/mod.rs`, and the script `catch_up_memory_unbounded`.

**Cost.** The leader is asked to vouch for each part.

**Projections** had the same bug, [fixed later](H8-projection-catch-up-memory.md).
