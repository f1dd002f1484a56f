# H70: a cache that was stopped while its archive moved never served again

**Found by** the `operator4` tester, a model.

**How it showed.** With a log of under 1,000 entries, it gave `YD003` to everything until someone ran `archive snapshot`.

**Cause.** So short a log gets no snapshot by itself, and a cache can ask for one only while it can read its rows.

**Fix.** `archive set` asks for one whenever it leaves a place, if the cluster has caches.

**Test.** `caches/absent_cache_never_gets_snapshot`.
