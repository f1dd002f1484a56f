# S50: records were lost with no gap, and a gap stood for no loss

**Found by** the `disks` and `suspects` testers, both models, and by the simulator.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A `strict` read vanished with the witnesses' newer files | After a reboot the older file passed for the ring | A ring counts as lost if a file is missing, short or zeroed, or has a whole frame beyond a bad one | `read_log/lost_ring_file_leaves_no_gap`, `crates/witness/tests/rings.rs` |
| A container's restart hid a dead disk's refusals | The only sign went with the marker folder | The folder's identity is part of the boot's number. A new one, without a clean stop, makes a gap | `read_log/container_restart_hides_refusals` |
| A write-back could fail unseen before a kill. Only read | No sync came to report it | A start syncs the files that it finds | `a_write_back_that_failed_unseen_casts_doubt_on_batched_reads` |
| Lost rings left a gap though the projection ran on | A writer recovered its own stream as it would another's | It commits its own records, and seals with no gap | `read_log/live_writer_leaves_no_gap` |

**What failed.** The search for a later frame first went by its number and ring alone. Seed 1000000000049 then gave a gap with no lost disk, and passes now that the frame must pass its checksum.
A wiped file first passed for one that was never used, so new files are no longer filled with zeros.
The `trailfix2` tester, a model, found three more, now mended. 0.5.0 took the new boot number for a power cut (`going_back_makes_gap`). A new tmpfs could pass for the old (`new_tmpfs_passes_for_old`). A disk that took no new file kept the mark of a clean stop (`full_disk_start_hides_refusals`).

That tester also showed that a zeroed page at the end of a ring's frames passed for a torn write. It now counts as damage: `zeroed_ring_page_leaves_no_gap`.

**Cost.** In a container with no lasting marker folder, each kill leaves a gap for refusals and `batched` reads. A witness scans its 8 MiB at each start.

**Limits.** Nothing on any disk tells these from their harmless twins, or the other way round:

- After a reboot, damage to only the end of a ring looks like a torn write, and an old copy of its files like the ring itself: `old_ring_leaves_no_gap`.
  In eight runs of eight, that script's read changed no file of the replica's but `witness-1`. With the old copy back, every byte that is left is as after a power cut just before the read.
  A gap for one is so a gap for both, and the manual promises none for a power cut and a lost projection. A second sync in the log's own files would be undone by a copy of the folder.
- A [stream that was born lost](../stream-born-lost.md) still leaves a gap if its writer ends first: `open_a_stream_that_was_born_lost_leaves_no_gap` is expected to fail.
  A new ring could note the first census that it hears, but that message may be an old one, and a wrong guess hides a true gap.
- A projection whose disk has failed, and which cannot commit, has nowhere to keep its refusals. A gap covers them.
