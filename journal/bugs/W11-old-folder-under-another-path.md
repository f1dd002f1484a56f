# W11: a lone replica forgot writes on an old copy under another path

## Found by

The `disks` tester, a model.

## How it showed

The data folder became a link to a stale copy on another disk. With no reboot, the replica started and served without an acknowledged write.

## Cause

So that a copy of a cluster would not lock the original out, a lone replica's marker had been named for the real path of its data. Another path found no marker.

## Fix

The marker is named for the real path of the configuration's folder. That tells a copied cluster from moved data.

## Tests

The scripts `lone_old_folder_elsewhere` and `copy_locks_out_original`, and a test of the name in `crates/node/src/marker.rs`.

## Cost

A trial on a copy of the data needs a copy of the configuration too. With only another `--data`, it puts the original behind its marker.

## Other ways, and what is left

A stale copy of the whole cluster folder looks just like a trial, and starts. The first start after the upgrade does not look for the marker that 0.3.0 left, so it is like a start after a reboot.
