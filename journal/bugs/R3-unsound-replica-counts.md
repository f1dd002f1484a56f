# R3: a replica with a hung disk or a revoked key passed `status --wait` and `member replace`

## Found by

The `log`, `core` and `operator` testers, all models (log-9, core-5, operator-6).

## How it showed

Both commands exited with 0, and the next step of the manual took the majority away.

## Cause

Both took a replica's own word, which says only that it was once confirmed.

## Fix

The leader reports which replicas count, have answered lately, hold the last incarnation entry and are ready, by the test that it uses to choose an heir. `Survey::is_sound` also asks that the leader has a connection to it, since a revoked key loses that at once. Both commands, and `status`'s advice, use that one test. A write that has lasted two seconds is a trouble of its own, with a metric and an alert.

## Tests

`the_leader_calls_no_full_hung_or_cut_off_replica_sound` in `crates/log/tests/log/sick_disks.rs`, `a_replica_is_sound_only_on_the_leaders_word` in `crates/node`, and the scripts `hung_disk_all_is_well`, `revoked_replica_counts` and `revoked_replica_counts_as_serving`.

## Cost

`member replace` takes ten seconds to refuse if the others serve but are not sound, so that an election or one slow write refuses nothing. `status --wait` now fails while a log replica's disk is full.

## Other ways, and what is left

A disk that hangs while nothing is written is not noticed until the next write, and two seconds more. A process with a revoked key that was never told still runs, and its own `/health` says `serving`.
