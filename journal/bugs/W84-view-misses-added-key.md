# W84: an older view's `history()` and `diff()` ignored a later key

**Found by** the `ledger3` tester, a model.

**How it showed.** Through the view, a reload that changed one row gave a delete and an insert of every row.

**Cause.** A view sees its table without the columns that came later, and the key's index went with them.

**Fix.** The key's columns stay, with no name, so no query can reach them.

**Tests.** The script `view_misses_added_key`.

**Cost.** Such views give other rows at past positions too.
