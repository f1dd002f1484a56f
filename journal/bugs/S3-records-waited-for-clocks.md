# While the log's clocks differed, reads that needed a commit were refused

**Found by** the regression script `upgrade_needs_clocks`, run after the first fix of S3. That fix and the fix of W16 caused it together.

**How it showed.** With clocks at -1, 0 and +1 s, a read of the past got `YD003`, though the manual says that reads go on.

**Cause.** The leader took the read log's entries for clients' writes, which wait for an agreed time. So no `strict` record could commit, and
nor could a new folder's claim, which `synced` reads need.

**Fix.** An entry that writes only to the read log is one of the cluster's own, and takes the last entry's time if there is no agreed one.

**Test.** `two_clocks_that_differ_refuse_writes_until_a_third_decides` in the log's `clocks.rs`, and that script.

**Cost.** None. A record's own time is by its projection's clock.
