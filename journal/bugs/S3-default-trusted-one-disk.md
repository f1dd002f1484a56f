# At default settings, an answered read lost its record with one disk

**Found by** the `known` tester, a model (known-6).

**How it showed.** A role read a prescription 20 times. Its projection's disk was then lost, and `readers()` listed none of the reads.

**Cause.** The default mode, `synced`, answered once the record was on that projection's disk alone. Such a record cannot be made again.

**Fix.** The default is `strict`, now that it [runs as `synced` does](S3-strict-reads-held-threads.md). A role that was set to another
mode keeps it. An engine with no disk, as in tests within one process, has none to lose, and keeps the old default.

**Test.** `by_default_a_lost_disk_takes_no_read_and_casts_no_doubt` in `crates/session/tests/session/gaps.rs`, and
`tests/regressions/scripts/read_log/reads_lost_with_a_disk.py`. The fault checker no longer excuses a default role's record, and wants a gap
for a `synced` one that went with an emptied disk.

Tests that need an answer from a projection that is cut off now read as a `synced` role. In `tests/faults` those are the probes, the auditor
and half of the main clients, so both paths meet every fault. Limits, timing, statements and seeds are as they were.

**Cost.** Every read waits for a commit, and none is answered while the log cannot write. The statements of an interactive transaction
each wait too, so it stays open for longer. In the usual fault run the log had 34,496 entries for 55,766 operations, where it had 21,975
for 60,702 (one run each, on a busy machine). The speed of the new path has not been measured: the manual's figures are of the old one.

**Measured afterwards,** in turn with 0.3.0 (`journal/figures-0.3.0/README.md`). At 25,000 writes a second no request failed, and the median lookup went from 1.1 to 5.1 ms.
At saturation it went from 9 ms to 6 s.
