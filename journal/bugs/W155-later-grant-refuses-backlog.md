# W155: a brief grant of an empty table refused a whole backlog

**Found by** the `views6` tester, a model.

**How it showed.** Every earlier part of a follower's feed got `42501`.

**Cause.** [W121's rule](W121-feed-parts-on-several-connections.md) counted any table that the role had held later and lost.

**Fix.** Such a table counts only if it has rows at the part's start, or changes within the part.

**Test.** The script `later_grant_refuses_backlog`.

**Left.** Each part still loads the later catalogs.
