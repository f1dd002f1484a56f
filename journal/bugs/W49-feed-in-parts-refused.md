# W49: a follower that took a backlog in parts was stopped at each `GRANT`

**Found by** the `past2` tester, a model.

**How it showed.** The part that held the `GRANT` got `55000`, though the earlier parts had shown every row.

**Cause.** The first fix of W49 took the follower to have been last answered under the grants of its start.

**Fix.** A session remembers where its last part began and ended, and which tables it has been shown whole up to there. Those pass.

**Tests.** `session/tests/stories/changes.txt`, and the script `feed_in_parts_refused`.

**Cost.** A follower that changes its connection between a table's first row and its `GRANT` is still refused. The message is now true of it, and the hint says how to go on.
