# W49: a follower that takes a backlog in parts is stopped at each `GRANT` (open)

**Found by** the `past2` tester, a model.

**How it shows.** The part that holds the `GRANT` gets `55000`, though the earlier parts have shown every row. The hint says how to go on.

**Cause.** The first fix of W49 takes the follower to have been last answered under the grants of its start.

**Tried, and undone.** A session remembered which tables its parts had shown whole, and those passed. But a scan cannot tell what its statement
hands on, so that [let silent gaps through](W49-earlier-query-waives-feed-check.md). A needless refusal is better than a gap.

**Why no rule mends it.** Take two followers with one role, at the position before the `GRANT`. One got there by polling before the grant, and lacks the table's rows.
The other got there by parts after it, and has them. Both now send the same statement to the same log, so a rule of grants and spans gives both the same outcome, and the first must be refused.
Memory of earlier statements does not tell them apart either: the read log could show that the second asked for the earlier parts, but not that it kept their rows, nor that it is the one who now asks.
Only the follower knows, so a fix needs a new argument by which it says so.

**Test.** The script `feed_in_parts_refused`.
