# R107: inside `BEGIN`, the feed denies a committed position

**Found by** the `core2` tester, a model. **It is open,** and no fix has been tried.

**How it shows.** The feed and `history()` get `YD001` for a start that committed after the transaction's snapshot. No retry in that transaction can succeed.

**Cause.** They take the snapshot's position for the commit point.

**Test.** `history/feed_denies_committed_position`, which is expected to fail.
