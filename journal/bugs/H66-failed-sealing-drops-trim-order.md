# H66: a sealing that found no room dropped the order to trim

**Found by** the `core4` tester, a model.

**How it showed.** After an archive's outage had filled a replica's disk, writes stayed stopped for 45 to 71 s more. With no free room at all, they resumed in 2 s.

**Cause.** The replica kept trying to seal, until the disk was full. Any work that failed so also cleared the order to trim, which was waiting behind it.

**Fix.** Only the order's own failure clears it.

**Tests.** `recovery/failed_sealing_drops_trim_order`, and `an_order_to_trim_outlasts_a_sealing_that_finds_no_room`.
