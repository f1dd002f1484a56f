# R128: a want of memory passed for a row's error

**Found by** the `clients4` tester, a model.

**How it showed.** A grouped query answered with the default memory. With 128 MiB it got `22P02`, for a row that a later join leaves out. Under a request id that was final.

**Cause.** The keys of doubtful groups stay in memory, and filling it raised their error.

**Fix.** It raises the limit's `54000`, whose detail says that an expression has failed.

**Left.** Those keys do not spill, so the query still needs the memory. That was not tried.

**Test.** `queries/doubtful_groups_never_spill`, which is expected to fail with `54000` and no other code.
