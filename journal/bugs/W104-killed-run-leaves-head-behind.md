# W104: A stalled backup that was killed could move `head` back

**Found by** the `imports2` tester, a model.

**How it showed.** It stalled at its rename of `head` while a later run finished, and was killed just after. With the last part then lost, `verify` did not notice.

**Cause.** A run replaced `head` with no condition, and looked for later parts only afterwards.

**Fix.** On S3 the write has `If-Match`. In a folder a run makes a draft, removes every other draft, reads `head`, and then renames its own.
Of two runs that overlap, the later to make its draft removes the other's, whose rename then fails. The loser pauses at random and starts again, up to 50 times.

**Not taken.** A lock: a stalled run keeps it. A lock that expires: the stalled rename still lands afterwards.

**What is left.** A server that ignores `If-Match` is not refused, since its backups worked before. There, or beside a run of an older release, only the earlier mending applies.

**Cost.** One more read of `head` for each run that adds something, and in a folder one more pass over its names. No format changes. A server that rejects `If-Match` now fails the run.

**Tests.** `a_writer_that_stalls_after_its_test_neither_blocks_nor_undoes_another` in `crates/backup/src/place.rs`, `test_a_stalled_write_of_head_does_not_move_it_back` in `tests/s3`, and `operations/killed_run_leaves_head_behind`.
