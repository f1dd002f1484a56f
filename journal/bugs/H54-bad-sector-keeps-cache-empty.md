# H54: an empty cache does not start while the newest manifest has a bad sector

**Found by** the `cachefix` tester, a model. 0.5.0 has it.

**How it shows.** The newest manifest gives `EIO`, in the only archive. The older snapshot is sound, but an empty cache serves nothing for the 45 s watched.

**Cause,** by reading. A read error in a snapshot's file is not damage, since a blip would condemn the snapshot. `Tenant::manifest` passes over a manifest only for damage.

**Fix.** An empty cache takes the older snapshot once the newest has failed for 10 s, whatever the error. It does not for a blip, since it would then replay far more.

**Test.** `caches/bad_sector_keeps_cache_empty`.
