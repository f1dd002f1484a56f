# H58: a cache whose own runs had filled its disk never adopted the snapshot that replaces them

**Found by** the `core3` tester, a model.

**How it showed.** The cache became unavailable, even after a restart, until yet another snapshot came. It named no problem of its cache.

**Cause.** It had applied past the snapshot in memory, so adopting waited for a flush. That needed the room which only adopting frees. Meanwhile it looked for no lender.

**Fix.** If it can neither apply nor finish adopting, and its files stand still, it says so after 2 s. After 10 s it starts again from the newest snapshot.

**Cost.** A cache whose flush is merely that slow, while its memory is full, starts again too. It was applying nothing by then.

**Test.** `caches/full_cache_never_adopts`.
