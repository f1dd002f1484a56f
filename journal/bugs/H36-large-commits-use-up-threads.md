# H36: many large commits made other requests wait past their limits

**Found by** the `promises5` tester, a model.

**How it showed.** While the log was down, 520 commits of over 1 MiB waited. An `AS OF` sum with a limit of a second hung until they gave up.

**Cause.** Each such commit waits on a thread. The runtime had 512, and work beyond that queued with no limit.

**Fix.** A runtime may have 4,096, which is more than the limits on long statements and on transactions' memory admit. Threads are made only when needed. A share for commits would have made sound ones wait for each other.

**Cost.** Up to about 2,000 waiting threads, where there were 512.

**Tests.** `limits/large_commits_use_up_threads`, and `long_statements_stop_strict_reads`, in which the 512 long statements that are allowed took every thread.
