# Bugs that are still open

[The known issues](../../docs/known-issues.md) list them all, and [`open.txt`](../../tests/regressions/open.txt) their scripts. This page has what was tried. For the others, nothing was.

| Bug | What was tried |
|---|---|
| W11, a lone replica's stale folder | After a reboot no fix is possible. `status` and `up` say so |
| W182, a dump like one that 0.5.0 loaded | That load's receipt holds no settings. `--again` loads it |
| W187 | Nothing was built. A stale and a fresh client of a pooler send the same bytes. One idea is to refuse only a text that the projection has described in two shapes |
| W188 | [A fixed order of joins](W188-error-by-plan-in-subquery.md) broke ordinary queries, and was taken out |
| W190, a backup beside decay | Reading every byte in each run fixes it, but takes hours: see [W105](W105-backup-misses-damage.md) |
| W205, S60 | A small fix of the first would bring W183 back for defaults, and of the second would refuse sound policies. Neither was built |
| W206 | The wait went from 28 s to 14, where 10 is promised |
| S48, a batch's reason | The rule for local ids would refuse programs that follow the manual, and other clients of a pooler |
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
- [R8](R8-old-leads.md) and [the latest check](../promise-check-0.6.0-first.md#leads) list faults that were seen once, and each bug's own file says what its fix leaves.
