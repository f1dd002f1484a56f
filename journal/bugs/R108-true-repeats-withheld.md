# R108: the fixes of S51, S62 and S64 withheld true repeats

**Found by** the `accessfix2` tester, a model. No release had it.

| How it showed | Cause | Fix | Script |
|---|---|---|---|
| A request made a project and then its membership, and every repeat got `40003` | Any own write to a lookup counted | A new row does not, if the policies' form shows that they can only admit more | `access/own_insert_withholds_true_repeat` |
| So did a repeat after its role joined a group | Any changed answer of `pg_has_role` counted | Under such policies a false answer is not kept | `access/unrelated_role_withholds_repeat` |
| A request of 0.5.0 was withheld for the loss of another table | I had left older records to the broad rule | Their grounds come from planning again, if one retained catalog gives the plan | `upgrades/old_request_withheld_after_upgrade` |

A policy with `NOT EXISTS`, a scalar subquery or a view is not shown to only admit more, so there a new row or group still withholds the rows.

**What failed.** I looked only at the policies' form. The `againfix2` tester, a model, found a view that leaves out what a policy admits, whose rows outlasted a new membership. The views above a policy must now only grow too (`access/joined_group_outlasts_view`).

**Many earlier writes.** A statement forgot its transaction's earlier writes to a lookup if there were over 256, so they counted as later ones. It now keeps their SHA-256 (`access/bulk_lookup_update_withholds_repeat`).
After so many, any further change to the lookup withholds the rows, even a new row that could only admit more.
