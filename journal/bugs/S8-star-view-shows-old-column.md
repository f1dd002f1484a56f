# S8: the past of a `SELECT *` view showed a column that today's does not read

**Found by** the `guard2` tester, a model.

**How it showed.** A column was dropped and a masked one added under its name. With the view's first text restored, its reader got the real values by `AS OF`.

**Cause.** The fix of [a needless refusal](S8-replayed-view-closes-past.md) took a name that is not in the text as unused, but `*` uses it.

**Fix.** Every name counts again. Looking for `*` would not do: a list of column aliases also uses a column without its name.

**Test.** The script `star_view_shows_old_column`.

**Cost.** The needless refusal was back, until views came to store what they were bound to.
