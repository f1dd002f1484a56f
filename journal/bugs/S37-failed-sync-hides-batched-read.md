# S37: a failed sync lost a `batched` read, and the gap said that no read was missing

**Found by** the `keys6` tester, a model.

**How it showed.** With the log away, a `batched` role read a record. A later sync failed and dropped the unsynced bytes, and the process was killed. `readers()` listed neither the read nor a gap.

**Cause.** [The gap for unkept records](S23-failed-projection-records-no-refusal.md) assumed that an answered read is safe. A `batched` one is only written, and Linux may drop it when a sync fails.

**Fix.** That gap is of reads if any role was `batched`, as after a power cut. A folder without a claim is exempt, since no answer has relied on it.

**Cost.** A full disk and a kill now show a gap in `readers()` too, if a role was `batched`.

**What is left.** A write-back that fails in the background, when no sync follows to report it before a kill. That was not reproduced.

**Tests.** `a_disk_that_failed_to_keep_records_casts_doubt_on_batched_reads` in `crates/session/tests/session/gaps.rs`, and `read_log/failed_sync_hides_batched_read`.
