# W243: a change of the catalog moved a policy's lookups out of the transaction's snapshot

**Found by** the simulator, in 3 of the first 1,000 seeds that had [policies](../simulated-wire.md#views-policies-zones-and-work-in-parts). The code is the same in 0.6.0.

**How it showed.** A reader inside `BEGIN` counted 2 rows at position 74, and then 3, again at position 74. Between the two, the table that her policy looks up had gained a row, and a privilege on another table had been granted.
No position gives both answers, and the manual says that lookups read the snapshot.

**Cause.** A policy is today's, and was planned by today's tables, whose indexes, columns and spaces the snapshot may lack. So the lookups moved to the catalog's latest version whenever that was newer than the snapshot.

**A first fix** moved them only if a table that they read was new, altered, indexed or truncated. That left the same wrong answer in fewer cases, and the simulator had to allow it.

**Fix.** Nothing moves them any more. Inside a transaction, today's policy and today's views are bound over the snapshot's tables, and read the snapshot.
If the policy needs a table or a column that the snapshot lacks, or looks up a column that had another type, the statement gets `40001`.

| Option | Verdict |
|---|---|
| Bind by the snapshot's whole catalog | A view that was replaced to hide rows would go on showing them |
| Bind over the snapshot's tables, and refuse if that fails | It can succeed and mean something else. The name of a missing column finds the outer row's, and `rank > '5'` admits 10 as a number but not as text |
| Bind by today's tables first, and require the columns that this uses in the snapshot | **Chosen.** The second binding must use just the same columns. It costs a second binding only for a transaction that has outlived a change of tables, and the plan is kept |
| `40001` after any such change | An index on a small table of staff would end every open report |
| `42501`, as for a query `AS OF` a position that lacks the column | No client retries it, though the next transaction would succeed. A policy's own missing column now gets `40001` too |

A change of the policy itself still applies at once, since a reader must never get rows that a newer policy forbids.

**Tests.** `lookups_read_the_snapshot_whatever_becomes_of_their_table` and the two after it, in `session`, and the script `access/lookups_leave_snapshot`. The simulator allows no moved lookup.
