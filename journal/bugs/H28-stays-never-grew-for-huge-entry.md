# H28: under an entry of 60 MB, a projection's stays never grew

**Found by** restoring a case that [an earlier fix](H28-stays-with-slow-source.md) had dropped from its test. The `core5` tester, a model, noticed the loss.

**How it showed.** In the unit test, the projection changed source 20 times in 90 s. Each change can queue the entry again.

**Cause.** Such an entry gets 7.5 s at a fair rate. That outlasted the stay of 3 s by so much that the next stay counted as the first.

**Fix.** That time counts as part of the stay. There are now 12 changes, and the stays reach 24 s.

**Test.** `it_tries_the_others_again_ever_more_rarely_while_its_source_loses_ground`. The scenario `entry-outlasts-stay` shows that an entry which needs 30 s still arrives, since a stretch is taken from an old feed too.
