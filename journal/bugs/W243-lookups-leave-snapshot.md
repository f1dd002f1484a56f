# W243: any change of the catalog moved a policy's lookups out of the transaction's snapshot

**Found by** the simulator, in 3 of the first 1,000 seeds that had [policies](../simulated-wire.md#views-policies-zones-and-work-in-parts). The code is the same in 0.6.0.

**How it showed.** A reader inside `BEGIN` counted 2 rows at position 74, and then 3, again at position 74. Between the two, the table that her policy looks up had gained a row, and a privilege on another table had been granted.
No position gives both answers, and the manual says that lookups read the snapshot.

**Cause.** A policy is today's, and may look up a table that the snapshot lacks. So the lookups moved to the catalog's latest version whenever that was newer than the snapshot, whatever had changed.

**Fix.** They move only if a table that they read is new, or has other columns, a new index or a new place for its rows.

**What remains.** In those cases, a reader's later statements still judge the snapshot's rows by newer lookups, and the manual now says so. To end that, the lookups would be planned by the snapshot's definitions wherever the policy binds there.
`40001` was not taken, since a reader never conflicts. The simulator allows moved lookups only after such a change.

**Test.** `lookups_stay_in_the_snapshot_unless_their_table_is_newer`, in `session`.
