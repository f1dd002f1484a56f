# Once there was a horizon, past DDL stalled every projection

**Found by** the `edges` tester, a model (edges-4).

**How it showed.** With three million spaces used, a bystander's updates stalled for half of the time, for ever.

**Cause.** Each second, the sweep listed every space ever issued and read a mark for each, on the thread that talks to the log.

**Fix.** Unused spaces are runs between those in use, and one scan finds the first key in a run. Each process remembers what it has found empty, and looks
again only at what a schema change adds. It reads on a blocking thread, at most 64 MiB for a batch. One mark keeps two projections from deleting the same
batch. The finder proposed a list written by each drop, but older clusters have none.

**Tests.** `spaces_that_never_had_keys_are_not_swept` and `later_drops_are_swept_too_and_each_key_once` in `crates/write/tests/races/retention.rs`.

**Cost.** After a restart, a projection reads once past the sweep's deletes that have not expired. The old marks stay, unread.
