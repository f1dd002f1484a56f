# R85: needless refusals once something else is lost or dropped

**Found by** testers, all models.

| How it showed | Cause | Fix | Script |
|---|---|---|---|
| A repeat's held cursor, or a running feed of one table, got `42501` when its role lost another table | Nothing said what they had read, so any loss counted | They keep their [grounds](../grounds-of-an-answer.md) | `access/repeated_cursor_denied_for_other_table`, `access/feed_denied_for_other_table` |
| A superuser could not read a dropped view's past once its owner was dropped, if a policy had a lookup | Only the view's own tables fell back to the reader's rights | Lookups take the same check | `history/dropped_owner_closes_view_past` |
| A path stopped skipping a schema without `USAGE` once that was renamed or dropped | It was looked up by its old name | It is judged by its id | `history/departed_schema_blocks_past` |
| Drivers could not read the past of a column whose enum was dropped | They look its OID up in today's catalog | It is described as `text`, which has the same bytes | `history/dropped_enum_unreadable_by_drivers`, `history/dropped_enum_is_told_as_text` |

**Open.**

- A feed that names a dropped table. Giving that table's changes made the script pass, but parts then failed to join up, which `parts_join_up_however_tables_are_swapped` caught.
  From the drop on, the name stands for the next table to take it, which may exist already. That rule would have to change, so the fix was undone.
  A follower that had passed the drop would miss that table's older rows without a word, where now it is stopped. A name that stands for nothing in between would mend that, but only while the drop is retained, and would change 0.5.0's answers.
- A cursor whose view gains a join or a wider condition. Nothing short of comparing the two queries' meanings shows that it hides no row. Not tried.
- A parameter that is an array of a dropped enum keeps its OID, which its binary form must have. Pass it as `text[]`.
