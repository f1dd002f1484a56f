# W130: a projection that repaired itself deleted the rows of live tables

**Found by** the `promises5` tester, a model.

**How it showed.** All 1,000 rows of an untouched table were deleted by an entry with the reason `retention`, on every replica. 0.3.0 passes the script.

**Cause.** The sweep of dropped tables took each catalog for newer than the last. Its thread was delayed past the start of a rebuild, so it met an older one, and took the live tables between two dropped ones for dropped. [H36](H36-large-commits-use-up-threads.md) gave the delay.

**Fix.** The sweep passes over an older catalog. Apart from that, its transaction tests each key against its own catalog, and writes nothing if one is in use.

**Cost.** None known.

**Tests.** `recovery/repair_sweeps_live_tables` and `busy_repair_sweeps_live_tables`, and the two tests in `write/src/sweep.rs`. The fix of H36 alone would pass the scripts, so the first was also run with 512 threads, and passed.

Since 0.6.0 a store is emptied only once it has been compared with the log. The first script waited for that with the log down, and so broke in its set-up. It now starts the log first. `a_batch_with_one_key_of_a_live_table_deletes_nothing` tests the transaction's own check.
