# Small falsehoods on a record's page

**Found by** the `console` tester, a model, in Chromium.

**How it showed.** A deleted record gained a column's value. A key too large for the column's earlier type was an error. "Ask the same again" was offered for writes,
and gave no rows for a reader in another zone (console-12).

**Cause.** Schema changes were listed without regard to the record's life. The key was parsed as the old type. The link did not look at the statement.

**Fix.** Only changes that the record lived through are listed. Such a key names no record. The link is only on plain queries.

**Test.** "a timeline's downloads ...", "a key that its column ..." and "who saw a record ..." in `tests/console/console.test.js`.

**Cost.** None.

**Still open.** The read log does not keep the reader's zone, so asking again cannot use it. The page now says so, which is no fix. The role's default zone
would be a guess, since drivers set their own. A fix needs the zone in each record and in `daybook.reads`; that was not tried. `replay_in_other_zone` shows it.
