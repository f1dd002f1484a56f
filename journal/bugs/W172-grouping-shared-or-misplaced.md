# W172: a `WITH` query gave other groups' totals, and a join gave NULL for a value

**Found by** the `sql` tester and the `shortcuts` tester, both models.

**How it showed.** A grouped `WITH` query that was used twice gave a total of 770 for 2,600. And a `LATERAL` subquery that named an outer column only in its `GROUP BY` blanked that column.

**Cause.** The groupings of two uses were paired by their place. One use could have merged two equal sums or keys where the other had not, so one layout was read as the other.
And the list of the outer slots that a node reads came from its expressions, of which a grouping's keys are none.

**Fix.** Two groupings share their sums only if their whole trees are equal, with the keys and calls in order, once slots are numbered as they are met. A tree with a part that is not compared is not shared.
One function takes every kind of node apart, field by field, and gives the slots that it fills and reads.

That alone was right, but ran the subquery again for each outer row: the script took 46 s on a busy machine. So the binder also leaves an outer column out of the keys.

**Cost.** A grouping over a window or a system table is worked out at each use. So is the first use's, if it reads a shared `WITH` query.

**Tests.** `queries/with_query_swaps_sums` and `queries/lateral_group_blanks_joined_column`.
