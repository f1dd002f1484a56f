# Bugs that are still open

Each has a script of that name under `tests/regressions/scripts`, whose opening lines give the steps, and a file here with its finder and its cause.
*New* means that 0.3.0 did not have it.

| Bug | Rank | Script | What was tried |
|---|---|---|---|
| W11 | 1 | `lone_stale_cluster_folder` | After a reboot no fix is possible. `status` and `up` say so |
| A batch's reason | 2 | `batch_loses_local_reason` | The rule for local ids would refuse programs that follow the manual, and other clients of a pooler |
| H11 | 2 | `large_write_fails_others` | No fix was built. It needs a large entry's body to travel ahead of its position |
| H14 | 2 | `reboot_beside_full_disks` | One fix lost more than it gained. What is left changes the rule of quorums |
| R1 | 2 | `catch_up_bound_large_entry`, `large_entry_crosses_many_times` | No program can meet the first. A fix of the second took 50 s in place of 69, where 40 are allowed |
| R16 | 2 | `losing_bulk_write_ends_lock` | Fixed for writes that have lost no conflict. No fix was built for the rest |
| H37 | 2, new | `bulk_write_with_own_lock_starves` | No fix was built |
| R6 | 3 | `majority_survives_unserved` | No fix is possible |
| H8, H34 | 3 | `groups_outgrow_memory`, `one_role_fills_query_memory` | The first shows only in some runs since its fix. No fix of the second was built |
| Two odd sequences | 3 | `dump_of_odd_sequence_refused` | No fix was built |
| Two large reports | 3 | `limit_waits_for_spilled_join`, `correlated_subquery_outgrows_memory` | No fix was built |

One is a limit, and its script asserts the refusal: a retry of a request that 0.3.0 committed can get `22023`, which says that the work is saved (W69).

With no script:

- Promise 5's bound was missed twice in six healings of a saturated link, on a very busy machine. The cause was not found: see the `promises5` tester in [the leads](../leads.md).
- [Two seeds that missed the catch-up bound](two-seeds-missed-catch-up.md) are traced. That file says what each leaves.
- One seed of 2,000 failed beside the fixes of R50 to R53, and its number was not kept. The next 9,000 passed.
- [R8](R8-old-leads.md) lists small faults that were seen once, and each bug's own file says what its fix leaves.
