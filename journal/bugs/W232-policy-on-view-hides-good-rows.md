# W232: a policy that looked up a view hid good rows

**Found by** the `queryfix4` tester, a model, in a fix of [S78](S78-failed-view-condition-probes-rows.md) that was then undone. A variant of its script showed that S78's earlier fix did the same, if the view read a setting. No release has it.

**How it showed.** One row of another nurse failed the view's cast. A nurse then saw and updated 1 of her 9 charts, with no error.

**Cause.** Such a view is read whole, and a row that fails is made unknown, so that its reader's conditions cannot probe it. The policy's `EXISTS` then failed for each later patient, and a policy that fails hides its row.

**Fix.** A view inside a policy is never read so. The conditions on it are the policy's, and its reader sees no error.

Since [the trial of views](../view-trial.md), that holds only if the owner of the policy's table may read the view's tables. Otherwise the conditions may be the reader's own, and a bad row fails the statement before it starts.

**Cost.** None measured. As in 0.5.0, a policy's `NOT EXISTS` hides a row whose own match fails.

**Test.** `access/policy_on_view_hides_good_rows`.
