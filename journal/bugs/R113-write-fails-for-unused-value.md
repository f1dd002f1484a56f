# R113: a write failed for a value that it did not need

**Found by** the `clients3` tester, a model. 0.5.0 has them too.

| How it showed | Cause | Fix | Script in `queries/` |
|---|---|---|---|
| `UPDATE ... FROM` a view got `22012` for an unused column | Each picked row raised any failed column | Only the expression that reads one does | `write_fails_for_unused_column` |
| A guarded `code = $1::int` got `22P02`, once `code` had a unique index | The lookup raised its key's error | It falls back on the plain plan | `unique_index_fails_guarded_write` |
| In `ON CONFLICT ... WHERE` and `FILTER`, a cast before its guard failed | They tested their parts in order | They use the rule of any `WHERE` | `upsert_condition_depends_on_order` |

**Cost.** A write whose key fails reads a row before it does.
