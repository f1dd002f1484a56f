# W1: a damaged replica called its own damage a fork, and stopped

## Found by

The `recovery` tester, a model (recovery-5).

## How it showed

"Too many disks were lost or rolled back", with one stale file.

## Cause

Mending and sealing took every mismatch for a difference in committed entries. Writing also resumed in a file whose frames had not joined, under the same salt, so that those left behind made a hole at the next start.

## Fix

- Mending gives up a hole whose sides do not join. The later files are renamed `*.aside`, where they used to be deleted.
- Writing starts a new segment if the last has any frame that was left out.
- An open segment's index keeps the hash at which each span ends, so an older version of the file reads as damage.
- A sealed copy is kept only if it chains to the hash with which the next segment begins. Otherwise it is fetched whole (`storage/sealing.rs`).

## Tests

`crates/log/tests/log/file_faults/`, which is the `recovery` tester's enumeration, now with 1, 3 and 5 replicas and another cluster's files. Without the fixes of W1, W2 and W11, 499 of its 9,120 cases failed.

## Cost

40 bytes of memory for each 128 KiB of an open segment. Damage to a span's last frame now costs the span, as it does in a sealed segment. Files that are set aside stay until the operator deletes them.

## Other ways, and what is left

The first version deadlocked on two neighbouring damaged segments: the older waited for the newer's first hash, and the retries starved the scrub that would have found the newer. A postponed repair now marks its successor, and the newest goes first. The second version kept asking one wrong peer, since each success reset the counter that chose it.
