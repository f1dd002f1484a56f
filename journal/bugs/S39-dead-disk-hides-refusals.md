# S39: a read-only or hung disk lost the records of refusals, with no gap

**Found by** the `keys6` tester, a model.

**How it showed.** A projection's disk turned read-only, or hung, while nothing could commit. A client got three errors. After a restart with no reboot, the read log had neither them nor a gap.

**Cause.** [The mark of unkept records](S23-failed-projection-records-no-refusal.md) went on the disk that had failed, and only once a write had returned an error.

**Fix.** A second empty file goes in the marker folder, which is in memory. It is there while the disk has failed, and from when anyone stops waiting for a record until that is written or committed. The error leaves only afterwards.
A process that finds it commits the gap. A reboot takes the file, and makes a gap of its own. The name has the data folder's id, so it follows `read-log-*` files that are moved to a sound disk.

**Not taken.** A mark of a clean stop. Folder and log look the same after a plain kill as after this fault, so every kill would make a gap, and it would have to cover [`batched` reads](S37-failed-sync-hides-batched-read.md).
The manual promises that a kill loses none, and two tests in `gaps.rs` demand no gap after one. A folder for each projection among the markers was tried, and undone: scripts take every entry there for a log replica's marker.

**Cost.** One more lock for each write of records. A kill during a stall of the disk makes a gap even if the write then succeeded.

**What is left.** A marker folder that is not private tmpfs, of which the projection warns, or that is emptied without a reboot, as a container's own `/dev/shm` is.

**Tests.** `a_disk_that_takes_no_mark_still_leaves_one_gap_and_a_sound_one_none` in `crates/session/tests/session/gaps.rs`, `read_log/read_only_disk_hides_refusals` and `read_log/hung_disk_hides_refusals`.
The tester's read-only shim refused new files on every file system, tmpfs too. It now spares the marker folder, and still shows the bug without the fix.
