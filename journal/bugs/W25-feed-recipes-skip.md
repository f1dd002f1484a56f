# W25: a follower skipped changes by the manual's own recipe, and after a restore

**Found by** the `leads` tester and the `reports` tester, both models.

**How it showed.** A follower that took the feed in parts of 100 positions got about 260 of 1,000 changes. Another kept its position
across a restore, and missed 3 of 6.

**Cause.** The manual said to go on from the bound `p`, though `WHERE` is a filter and `p` may be past the position read. And a restore
uses positions again, so a number alone cannot say which history it is from.

**Fix.** The recipe goes on from the smaller of `p` and `daybook.position`. Refusing such a bound was ruled out, since a filter that fails
would break correct programs. For a restore, any role could already ask `daybook.applied` for a position's hash, and the manual now makes that
part of following. The server cannot check it unasked: it is given only the number.

**Tests.** The script `feed_in_parts_skips` hard-coded the wrong recipe. It now reads the recipe from the manual, and fails with the old text.
The script `feed_follower_after_restore` is new.

**Cost.** Followers that were written to the old recipe must change.
