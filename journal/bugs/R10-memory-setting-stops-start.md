# R10: a projection with over 4.5 GiB for its store did not start

**Found by** the `store` tester, a model.

**How it showed.** It exited at every start, with a message that named no setting.

**Cause.** The tail got a fixed share of `store_memory_mib`, and the store refuses a tail over 1 GiB.

**Fix.** The tail stops there, and the cache gets the rest.

**Cost.** None.

**Tests.** The script `memory_setting_stops_start`. The setting's upper limit, 4 TiB, was tried once by hand.
