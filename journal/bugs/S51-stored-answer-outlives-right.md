# S51: a stored answer outlived the right to see it

**Found by** the `access` and `suspects` testers, both models.

| How it showed | Cause | Fix | Script in `access/` |
|---|---|---|---|
| A repeat got its rows after its policy's staff table was reloaded, or lost an index and changed | Changes were sought in key ranges that nothing writes to any more | A lookup in a space that has been left behind counts as changed | `repeat_outlives_truncated_lookup` |
| `load_receipt()` gave a row after `REVOKE` | "Its relations are unknown" was taken for "it read none" | Only an empty list passes, or a record of a version that had no list | `load_receipt_outlives_revoke` |
| A repeat got a view's rows after the staff row had gone and expired | Only policies' lookups were compared | Once the first try's position expires, rows from a view that leaves any out need the right to its tables | `repeat_outlasts_staff_row` |
| The same if the view looked up its own table, or an update had taken the row out of it | The first fix counted the view's tables | The record keeps its [grounds](../grounds-of-an-answer.md), which say whether a view picked rows | `repeat_outlasts_own_table_lookup`, `repeat_outlasts_own_change` |
| A request read under a policy, deleted its own staff row, and was repeated | Changes were sought only after the request's entry | The request's writes to the keys and columns that were looked up are compared, as the statement saw them and as they commit | `repeat_outlasts_own_change` |

**Cost.** A reload and an expired view give `40003` even if no row that mattered has changed. Below the horizon that cannot be known, and a policy's lookup is already treated so.

**What failed.** Counting the request's own entry as a change would refuse the retry of any request that writes a staff row and then reads, or that updates another column of it.
The first comparison missed a receipt, an added column's default and the columns of the lookup's own policy, which `own_change_still_outlives_lookup` shows.

**A lead that could not happen.** A slow result judged an uncommitted role by its id in today's catalog. That was reached only once the login had lost `SUPERUSER`, which refuses anyway. The permit now asks just that.

## Records of 0.5.0

They have no grounds, so a repeat still got rows that a new membership, or its own later write, had hidden. Both are now judged from the log.

- If the step or a later one may have written, the request's own entry counts as a change to its lookups. An insert does not, if no new row can hide another.
- If a policy or a view asks `pg_has_role` in a way that a membership can turn false, the role must have the same memberships as then.

**Cost.** Such a record does not say which columns were looked up, or which role was asked about. So a later update of any column, or any change of membership, gives `40003`.

**Test.** `upgrades/old_repeat_gives_hidden_rows`.
