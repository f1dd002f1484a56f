# H2: when every link turned slow at once, a row that would have committed got 40003

**Found by** the `core5` tester, a model. [An earlier fix](H2-slow-leader-with-large-rows.md) caused it.

**How it showed.** After one quick row, all links between replicas fell to 8 Mbit/s. A row of 4 MB needed 4 s of its limit of 6, but its leader was deposed half way. That was so in 4 runs of 4, and in none of 4 on `41c00ba`.

**Cause.** A follower took a fall in the pace of a batch for the leader's fault. It cannot tell that from a fall on every link, and a new leader sends the batch again.

**Fix.** A batch may finish if its pieces so far say that it needs under 5 s, the default wait limit, and none has taken 3 s. A longer one would make the writes behind it fail anyway. The script then passed 4 runs of 4, and so did that of the earlier bug.

**Other ways.** Undoing the rule would leave a slow leader in place for two whole rows, however long they take.

**What remains.** If all links turn slow at once, a longer batch is still sent again after about 3 s. Its write gets 40003 if it had less than that to spare.

**Test.** The scenario `all-links-turn-slow`, and `availability/slow_links_fail_large_row`.
