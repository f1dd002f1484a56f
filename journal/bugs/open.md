# Bugs that are still open

[The known issues](../../docs/known-issues.md) list them all, and [`open.txt`](../../tests/regressions/open.txt) their scripts. This page has what was tried. For the others, nothing was.

| Bug | What was tried |
|---|---|
| W11, a lone replica's stale folder | After a reboot no fix is possible. `status` and `up` say so |
| W187, W221 | A pooled client carries a mark of what it was told. That left some cases, and made three worse on a pool of one connection. Each bug's file has them |
| W206 | Turns replaced the waits. A slow uploader with a backlog now holds others off for longer |
| H42, an unopenable file after a reboot | Setting it aside [lost writes](W224-passing-fault-loses-writes.md), and was undone |
| R85, a feed that names a dropped table | A fix stopped the feed's parts from joining up, and was undone |
| R91 | Emptying a linked folder erased another cluster's log, and was undone |
| H42, two full disks and a reboot | [One fix](H14-reboot-beside-full-disks.md) lost more than it gained. What is left changes the rule of quorums |
| H49, a slow projection's rows | [Making it give way](../slow-projection.md) failed its own inserts and schema changes, and was taken out |
| R1, catching up after a large entry | No program can meet it |
| R6, four replicas after a power cut | No fix keeps the first promise |
| R84, two odd sequences | Traced by reading. `freed_names` calls a sequence's name freed when a column takes it, and `check_bounds` refuses `setval` to the sequence's own start |

With no script that fails:

- In [the first run past a billion entries](../large-runs.md), a projection sent its clients away for a second. Two locks that can cause that are mended, and others like them remain.
- `readers()` of a record younger than the horizon timed out [among 100 million reads](../large-runs.md). The cause is only read from the code.
- The timed script `disk_barely_fits_copy` failed on a debug build of 0.5.0, and `session_memory` passed its runner's 300 s. Neither is traced.
- On crowded machines, two timed scripts failed once each: `used_spaces_stall_projections`, which [did not recur](../timed-scripts.md), and `upgrade_sleeps_after_outage`, at 8.6 s against 8.
- Promise 5's bound was missed twice in six healings of a saturated link: see the `promises5` tester in [the leads](../leads.md). [Two seeds that missed it](two-seeds-missed-catch-up.md) are traced. About one fresh seed in 1,700 still does, mostly with caches.
- [R8](R8-old-leads.md) and the [first](../promise-check-0.6.0-first.md#leads) and [second](../promise-check-0.6.0-second.md#leads) checks list faults that were seen once, and each bug's own file says what its fix leaves.
