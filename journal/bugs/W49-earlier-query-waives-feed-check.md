# W49: an earlier query let the feed pass a `GRANT` with rows missing

**Found by** the `guard2` tester, a model.

**How it showed.** After a count of an earlier stretch, or a first part from before the role was made, the feed passed a `GRANT` with no `55000`. The table's old rows never came.

**Cause.** The fix of [a needless refusal](W49-feed-in-parts-refused.md) took every table that was readable when a scan began as wholly shown.

**Fix.** That waiver is gone.

**Tests.** `session/tests/stories/changes.txt`, and the scripts `count_waives_feed_check` and `new_follower_gap`.

**Cost.** The needless refusal is back.

**Controls.** Those of `new_follower_gap` and `part_misses_lost_table` met that refusal, so they now grant the table earlier. They still demand the row, and no error.
