# W49: a follower that takes a backlog in parts is stopped at each `GRANT` (open)

**Found by** the `past2` tester, a model.

**How it shows.** The part that holds the `GRANT` gets `55000`, though the earlier parts have shown every row. The hint says how to go on.

**Cause.** The first fix of W49 takes the follower to have been last answered under the grants of its start.

**Tried, and undone.** A session remembered which tables its parts had shown whole, and those passed. But a scan cannot tell what its statement
hands on, so that [let silent gaps through](W49-earlier-query-waives-feed-check.md). A needless refusal is better than a gap.

**Test.** The script `feed_in_parts_refused`.
