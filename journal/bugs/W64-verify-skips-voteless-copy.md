# W64: `verify --log` said ok without comparing anything

## Found by

The `disks` tester, a model.

## How it showed

Two logs that differed from position 1 gave `ok` and exit code 0, if the one given as `--log` had no `vote` file. 0.3.0 failed, rightly.

## Cause

Since the fix of W2, nothing is known to be committed in a folder with no vote. Copies are compared as far as both have committed, which was then nowhere.

## Fix

The check fails if the other copy has nothing that is known to be committed, and names the file that it needs.

## Tests

`logs::a_copy_without_its_vote_confirms_nothing` in `crates/evidence`, and the script `verify_skips_voteless_copy`.

## Cost

An archive of only the segments cannot serve as `--log`, even if it agrees. Keep `vote` with it.
