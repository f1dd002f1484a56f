# R85: needless refusals once something else is lost or dropped

**Found by** testers, all models.

| How it showed | Cause | Fix | Script |
|---|---|---|---|
| A repeat's held cursor, or a running feed of one table, got `42501` when its role lost another table | Nothing said what they had read, so any loss counted | They keep their [grounds](../grounds-of-an-answer.md) | `access/repeated_cursor_denied_for_other_table`, `access/feed_denied_for_other_table` |
