# R29: a `FULL JOIN` failed on a group that a sampling view leaves out

**Found by** the `third3` tester, a model.

**How it showed.** A cast failed with `22P02` on a group that `HAVING` drops. A `LEFT JOIN` succeeded.

**Cause.** The group was kept apart from the condition above it.

**Fix.** A view that draws is kept whole, with its fence.

**Tests.** The scripts `full_join_meets_hidden_group` and `full_join_unfences_view`.

**Cost.** All of such a view's fenced rows are kept in memory, and not only the part that draws.
