# R92: while only a cache serves, nothing says that writes go unarchived

**Found by** the `operator` tester, a model.

**How it shows.** With the full projections down, a cache acknowledges writes. After 35 s, `status` has no word of the archive.

**Cause,** by reading. A cache runs no archiver, so it reports the archives as unread for ever.

**Fix.** `status` says so whenever only caches serve. A cache still has no metric of the archive's lag.

**Test.** `caches/cache_alone_hides_archive_lag`.
