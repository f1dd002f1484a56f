# W105: `backup` exited with 0 beside a damaged older part

**Found by** the `operator4` tester, a model.

**How it showed.** One bit was flipped in the second of five large parts. Most runs exited with 0, also after one had found it, and `restore` failed.

**Cause.** Each run read some older parts from a random one on, and remembered nothing.

**Fix.** A run reads every part that was modified after the last was written. It takes the others in turn, by a position in the file `sampled`, which a run that finds damage does not move.
The turn goes backward, since a backup that grows by a sample each run would never come round going forward.

**What is left.** Damage that leaves the time of modification alone, as a failing disk's does, is found only in its turn: within one run for each 32 MiB or 100 parts.
Only reading the whole backup finds it at once, which `verify` does. The script `backup_misses_silent_damage` shows this, and is open.

**Cost.** A large backup has one more small file, replaced at each run. Older releases pass over it. After a copy that loses the times, runs read more until one adds a part.

**Tests.** `damage_past_the_sample_is_found_at_once_if_written_and_in_its_turn_if_silent` in `crates/backup/tests/backup/damage.rs`, and the script `backup_misses_damage`.
