# Stored views, checks and defaults changed their meaning at the upgrade

**Found by** the `values2` tester, a model. The fix of W34 caused it.

**How it showed.** With `nullif(ends, TIMESTAMP '9999-12-31') - starts` stored by 0.3.0, a check refused every row and views failed or changed type.
`DROP COLUMN ... CASCADE` then dropped views that never used the column. Reading the whole fix showed that `IN` and regular expressions had changed in stored text too.

**Cause.** Definitions are stored as text, and nothing said which rules a text was written under.

**Fix.** Each is stored with a `Reading`. One without has the first, at every position, and is bound by the earlier rules: `NULLIF`, `IN`, and the
earlier translation of patterns, in `pattern_first.rs`. A view that is replaced by the same text keeps its reading, or a repeated migration would be refused for changing a type.
The cast of a view's columns to their declared types is gone. The fix's other changes do not reach stored text: they are refusals of new statements, or respellings made before it is stored.

**Not chosen.** Undoing the corrections and refusing the forms. `x / nullif(r, 0)` is ordinary, and a pattern's difference depends on the row.

**Tests.** `stored_nullif_breaks`, `stored_word_pattern_refused` and `stored_forms_keep_their_reading`.

**Cost.** A field in the catalog's JSON, and two translations of patterns. An older definition keeps its difference from PostgreSQL until it is written anew, as by a dump and its load.
