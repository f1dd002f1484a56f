# S8: a view that was narrowed by the same text still showed its hidden rows

**Found by** the `clients4` tester, a model.

**How it showed.** After a migration, the same `CREATE OR REPLACE VIEW` took up a new column, through `NATURAL`, a `*` under `INTERSECT`, or a bare name. The view's reader still got the hidden row `AS OF`, and by an open cursor.

**Cause.** Two definitions were compared by their sources' column names, and a name that only one knew did not count.

**Fix.** A view stores digests of its bound tree (`query/src/lineage.rs`): of all that decides its rows, and each column. Two definitions are the same if the digests that both have agree.
A column that a `*` only passes along is in none of the earlier ones, so a migration that widens a view keeps its past open. A definition of an earlier release is bound when it is replaced, and its digests are kept with the later ones.

**What failed.** Storing the columns that a query names ended the [needless refusal](S8-replayed-view-closes-past.md), but could not tell a `*` that shows more from one that hides rows.
A counter of replacements would have closed the past of a view whose migration was rolled back.

**Tests.** `session/tests/stories/view_secrets.txt`, and the scripts `same_text_opens_past` and `old_view_same_text`.

**Cost.** Two optional fields in a stored view. Writing a `SELECT DISTINCT *` again after its table gains a column closes its past. So may writing any view again under a release that binds it to another tree.

Two definitions that earlier releases both stored are [compared by their text](W120-old-view-narrowed-before-upgrade.md).
