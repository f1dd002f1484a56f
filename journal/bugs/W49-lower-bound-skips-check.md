# W49: a lower bound skipped the feed's check of grants

**Found by** the `past3` tester, a model.

**How it showed.** `changes(0) WHERE position > p` left out a table that the role could read at `p` and had lost since.

**Cause.** Entries below the bound are not fetched, so their grants were never passed.

**Fix.** The bound is checked as a start too.

**Tests.** The script `feed_lower_bound_gap`.
