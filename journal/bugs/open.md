# Bugs that are still open

Each has a script of that name under `tests/regressions/scripts`, whose opening lines give the steps, and a file here with its finder and its cause.
*New* means that 0.3.0 did not have it.

| Bug | Rank | Script | What was tried |
|---|---|---|---|
| W11 | 1 | `lone_stale_cluster_folder` | After a reboot no fix is possible. `status` and `up` say so |
| A batch's reason | 2 | `batch_loses_local_reason` | The rule for local ids would refuse programs that follow the manual, and other clients of a pooler |
| H14 | 2 | `reboot_beside_full_disks` | One fix lost more than it gained. What is left changes the rule of quorums |
| A slow projection's busy rows | 2 | `slow_projection_holds_busy_row`, `slow_lockers_fill_the_queue`, `slow_projection_keeps_granted_lock` | [Making it give way](../slow-projection.md) failed its own inserts and schema changes, and was taken out |
| R1 | 2 | `catch_up_bound_large_entry` | No program can meet it |
| R6 | 3 | `majority_survives_unserved` | No fix is possible |
| Three needless refusals | 3 | `as_of_leaves_wait_limit_spent`, `repeated_cursor_denied_for_other_table`, `feed_denied_for_other_table` | [Seeds found them](../simulated-sessions.md#still-open). No fix was built |
| Two odd sequences | 3 | `dump_of_odd_sequence_refused` | No fix was built |

One is a limit, and its script asserts the refusal: a retry of a request that 0.3.0 committed can get `22023`, which says that the work is saved (W69).

With no script:

- In [the first run past a billion entries](../large-runs.md), a projection sent its clients away for a second. Two locks that can cause that are mended, and three like them remain. The run was not repeated after the second fix.
- `readers()` of a record younger than the horizon timed out [among 100 million reads](../large-runs.md). The cause is only read from the code.
- The timed script `disk_barely_fits_copy` failed on a debug build of 0.5.0, and `session_memory` passed its runner's 300 s. Neither is traced.
- `used_spaces_stall_projections`, a fixed bug's timed script, failed once on a crowded machine: updates stalled for 22% of the time, where 20% is allowed. It [did not recur](../timed-scripts.md) under load.
- Promise 5's bound was missed twice in six healings of a saturated link, on a very busy machine. The cause was not found: see the `promises5` tester in [the leads](../leads.md).
- [Two seeds that missed the catch-up bound](two-seeds-missed-catch-up.md) are traced. That file says what each leaves.
- One seed of 2,000 failed beside the fixes of R50 to R53, and its number was not kept. The next 9,000 passed.
- [R8](R8-old-leads.md) lists small faults that were seen once, and each bug's own file says what its fix leaves.
