# H4: a distant replica or projection never became current under load

## Found by

The `log` and `promises` testers, both models (log-6, promises-5).

## How it showed

At 150 ms and 10 MB a second, a rebooted replica stayed `recovering`. At 200 ms, a projection that had been paused stayed 0.44 s behind, and not 0.1 s.

## Cause

A fetch trails by about three round trips. The live stream resumed only within a fixed 2 MiB, and fetched entries did not count as matching the leader.

## Fix

Near is now 2 MiB and what commits in four round trips. A projection reports the round trip of its fetch. A follower also matches the leader at any commit point that was named to it, so one that never gets near is confirmed all the same.

## Tests

`crates/log/tests/log/distance.rs`, `availability/distant_replica_never_counts` and `availability/distant_projection_never_current`.

## Cost

A distant node takes more of its backlog on the live lane.
