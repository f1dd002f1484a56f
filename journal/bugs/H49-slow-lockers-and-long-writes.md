# H49: a slow projection's lockers fail others' writes

**Found by** the [third promise check of 0.5.0](../promise-check-0.5.0-third.md). **It is open.**

**How it shows.** While clients of a projection on a slow link keep locking a row, its writers on a healthy projection get `YD003`.

**Cause.** Claims are granted in order of arrival, so a quick writer waits for every slow turn ahead of it.

**Tried, and undone.** A slow projection got [one turn at a time](../slow-projection.md#one-turn-at-a-time), and near writers' failures fell from 8 to 0.
But the `opsfix3` tester, a model, put a projection 120 ms away, with no fault. 20 of its 33 lockers timed out, and one that wanted two rows was passed by over 160 later ones. That is worse than the old bug.
A next try must bound how often a claim is sent back.

**The long write** is a separate case, and no fix was tried. A write that has lost to a change of schema holds the schema for its next run, for up to 3 s. A longer hold would fail others' `REVOKE` at their wait limit.
It needs a test of whether a change bears on the write, by binding it again. A mistake there commits under a lost privilege, which is worse than the wait.

**Tests.** `availability/slow_lockers_fail_near_writers` and three older scripts are expected to fail. `far_locker_never_gets_its_turn` and `far_site_lockers_time_out` guard the order.
