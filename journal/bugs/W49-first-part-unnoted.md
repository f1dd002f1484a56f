# W49: a backlog in parts missed a change after a grant

**Found by** the `third3` tester, a model.

**How it showed.** A follower got a `DELETE` and never its `INSERT`, with no error.

**Cause.** A part was noted only if a schema change followed its start.

**Fix.** Every part of a feed of all tables is noted.

**Tests.** The script `feed_first_part_unnoted`. `feed_numeric_bound_gap` hid this by a needless `REVOKE`, which is gone.

**Cost.** One pass over the tables for each part.
