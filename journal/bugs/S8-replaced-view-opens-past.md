# S8: a grant on a replaced view opened its earlier query

**Found by** the `access` tester and the `audit` tester, both models.

**How it showed.** A view was replaced by the same text, after its column's name had gone to a new column, or from another time zone. A later
grantee read the old column `AS OF` an earlier position. A narrowed view over `daybook.holds` showed all the holds.

**Cause.** Two queries were the same if their text and tables were. And the check went through the view's stored sources, which leave out `daybook.holds`.

**Fix.** Every name that both definitions know must mean the same table or column, and the zones must agree if the bound query uses one.
Comparing whole sources, as was proposed, would close a view's past whenever a migration wrote it again after adding a column. The check
goes through the relations that the bound plan reads. The script's case of 0.1.0 was already mended by the upgrade.

**Tests.** `session/tests/stories/view_secrets.txt`, and the scripts `view_shows_more` and `replaced_view_opens_past`.

**Cost.** A name that moved counts even if the query does not use it, and an aggregate counts as using the zone.
