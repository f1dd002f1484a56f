# W49: a backlog in parts missed rows when grants changed after its span

**Found by** the `past3` tester, a model.

**How it showed.** A part left out a `DELETE` between a `REVOKE` and a new `GRANT`. A new role that took its first part through a view missed the rows of a table granted later.

**Cause.** [Checking each position passed](W49-gap-by-shape-or-connection.md) replaced the session's memory of its last part. But a backlog is answered with grants that are later than any that it passes, and the read log does not say that a view ran the feed.

**Fix.** The memory is back, beside the other checks. It is written only once a part has been given, so a refused part does not wipe it.

**Tests.** The scripts `feed_misses_delete` and `feed_by_view_gap`. `feed_numeric_bound_gap` again reaches a second part, both one that is answered and ones that are refused.

**Left.** The memory does not help if the parts are on different connections, or have another query of the feed between them. See [W121](W121-feed-parts-on-several-connections.md).
