# S51: a stored answer outlived the right to see it

**Found by** the `access` and `suspects` testers, both models.

| How it showed | Cause | Fix | Script in `access/` |
|---|---|---|---|
| A repeat got its rows after its policy's staff table was reloaded, or lost an index and changed | Changes were sought in key ranges that nothing writes to any more | A lookup in a space that has been left behind counts as changed | `repeat_outlives_truncated_lookup` |
| `load_receipt()` gave a row after `REVOKE` | "Its relations are unknown" was taken for "it read none" | Only an empty list passes, or a record of a version that had no list | `load_receipt_outlives_revoke` |
| A repeat got a view's rows after the staff row had gone and expired | Only policies' lookups were compared | Once the first try's position expires, rows from views over several tables need the right to those tables | `repeat_outlasts_staff_row` |

**Cost.** The first and last give `40003` even if no row that mattered has changed. Below the horizon that cannot be known, and a policy's lookup is already treated so.

**Left.** The stored format is unchanged, so a record still lacks the columns and key ranges that a view read. Three cases remain, in each of which the role had been given the rows before:
a view that picks rows by others of the same table, a step whose relations are unknown, and a lookup that the request's own transaction changed afterwards.
Counting the request's own entry as a change would refuse the retry of any request that writes a staff row and then reads.
