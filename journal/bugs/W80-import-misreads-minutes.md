# W80: `import` saved `14:05.5` as 14:05:00.5

**Found by** the `operator3` tester, a model.

**How it showed.** It exited with 0. SQL reads that as minutes and seconds, and ISO 8601 as half a minute.

**Cause.** A fraction was taken with no seconds before it. A fix of W26 brought that reader to `TIME` columns too.

**Fix.** Such a time is refused.

**Cost.** None.

**Tests.** The script `import_misreads_minutes`.
