# H3: a leader that froze after a large write was waited for

## Found by

A model, reading the journal and the manual (known-9).

## How it showed

After a write of 60 MB, a frozen leader stopped all clients for 7.5 s.

## Cause

One notice of work allowed a second of silence for each 8 MiB, and was repeated after the work was done.

## Fix

A notice allows 500 ms. Each connection renews it at its beat, so a frozen process stops doing so. The script's clients were answered after 1.1 s.

## Tests

`long_work_is_announced_by_short_notices_that_are_renewed` in `crates/cluster/tests/network.rs`, and `availability/frozen_leader_after_large_write`.

## Cost

A leader whose whole process stands still for a second during such work is now replaced.

## Other ways, and what is left

If only the core's thread hangs in those seconds, the sockets' thread renews the notice until the allowance ends.
