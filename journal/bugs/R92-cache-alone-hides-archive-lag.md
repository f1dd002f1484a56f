# R92: while only a cache serves, nothing says that writes go unarchived

**Found by** the `operator` tester, a model. **It is open,** and no fix has been tried.

**How it shows.** With the full projections down, a cache acknowledges writes. After 35 s, `status` has no word of the archive.

**Cause,** by reading. A cache runs no archiver, so it reports the archives as unread for ever.

**Test.** `caches/cache_alone_hides_archive_lag`, which is expected to fail.
