# H15: a projection filled its own disk with a copy of a peer

**Found by** the `store` tester, a model.

**How it showed.** After an outage it stayed `recovering` for good, on a disk where replaying took three seconds.

**Cause.** A copy began with no look at free space, and waited for ever on a full disk. Its files were let go only once the projection served, which needed a flush.

**Fix.** A copy goes on only if its missing files fit, with an eighth to spare. Any step that meets a full disk ends the copy, and drops the files of every unfinished one.

**Tests.** `the_files_of_a_copy_go_when_the_disk_is_full` and `a_copy_needs_room_for_what_is_missing_and_some_to_spare` in `crates/projection/tests/recovery.rs`, and the script `copy_fills_own_disk`.

**Cost.** A disk that is full for a moment, for any reason, loses the copy so far. The next is tried 30 s later. That caused [a regression](H15-dropped-copy-never-returns.md), and is partly undone.

**Other ways, and what is left.** A copy that only loses to replaying still keeps its files for the next one, since a full disk now drops them.
