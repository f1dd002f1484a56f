# W1: an old file took over a true frame's commit point

## Found by

The `recovery` tester, a model (recovery-1).

## How it showed

A replica got back an open segment from its own past. With no hole, a discarded write was shown, backed up and signed.

## Cause

The old file's name cut a true frame short. That frame's whole commit stamp was still taken, and then covered the old file's entries.

## Fix

A stamp counts only up to the last entry taken from its frame. The same mistake was in the sealed files' names, which set the commit point even when their footers could not be read. Now only a footer does, or entries that chain from one (`storage/survey.rs`).

## Tests

`crates/log/tests/log/file_faults/`, which is the `recovery` tester's enumeration, now with 1, 3 and 5 replicas and another cluster's files. Without the fixes of W1, W2 and W11, 499 of its 9,120 cases failed. The scripts are `recovery/stale_segment_commits_discarded` and `recovery/stale_segment_shows_discarded`.

## Cost

None.
