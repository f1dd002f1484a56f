# H41: one store file that could not be removed stopped every merge and all cleanup

**Found by** the `operator4` tester, a model.

**How it showed.** After six horizons the projection held 144 MB, and its peer 19.

**Cause.** The failed name went back on top of the files to remove, and each merge step returned that error before it planned anything.

**Fix.** A damaged file is now abandoned, as in [H40](H40-stuck-file-ends-replica.md). After any other error, such as a lack of rights, the name goes behind the others, removing rests for a second, and merges go on.

**Tests.** `a_file_that_cannot_be_removed_stops_no_merge` in `crates/store`, and `recovery/stuck_file_stops_cleanup`.

**Cost.** Beside such a file, others may be removed a second later.
