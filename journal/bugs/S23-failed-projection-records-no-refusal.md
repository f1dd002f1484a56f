# S23: a projection whose syncs had failed lost the records of its refusals

**Found by** the `promises` tester, a model.

**How it showed.** Every sync gave `EIO`, and the projection stopped. A client then got five errors. After a restart on a sound disk, the read log had three, and no gap.

**Cause.** Once a file of records has failed, nothing more is written to it, and records wait for the log. A projection that has failed commits nothing. A full disk and a kill lost them likewise.

**Fix.** While the disk has failed to keep a record that has not committed, the folder has the empty file `read-log-unkept`. That needs no sync and no free block. A process that finds it commits a gap in logins and refusals, and [in `batched` reads](S37-failed-sync-hides-batched-read.md).
A reboot without a clean stop, which may lose that file, now always gives such a gap. Before, it gave one only if a role was `batched`.

**Not taken.** A gap after every kill: on a sound disk a kill loses nothing, and the gaps would mean nothing. Sending records to the log without a store, which is a new path for commits.

**What is left.** A disk that takes not even an empty file, or that hangs, [has its own fix](S39-dead-disk-hides-refusals.md).
Only errors that say nothing of the data are lost so: any other waits for its record.

**Cost.** Two rows of `daybook.reads` after each power cut. `readers()` does not show them. Older releases pass over the file.

**Tests.** `a_refusal_that_no_disk_kept_leaves_a_gap_unless_it_committed` and `a_power_cut_makes_a_gap_in_refusals_whatever_the_modes` in `crates/session/tests/session/gaps.rs`, and `read_log/failed_projection_records_no_refusal`.
