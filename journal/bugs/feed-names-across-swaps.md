# A named feed's parts did not join up across swaps

**Found by** a tester, a model, from reading the feed's rule that an answer depends only on its arguments and the log.

**The problem.** While no table had a name, as between `DROP TABLE rx` and `ALTER TABLE staging RENAME TO rx`, the feed followed the table that had it *at the position read*.
A part that ended in such a gap gave the rows of `staging`. After one more swap the next part followed yet another table there, and never gave their deletes. The copy kept a deleted row.
A view had the same fault by another road: it passed on its table's name of today, and so took in whichever table had had that name before.

**The rule now.** A name stands for the table that has it, or else for the next one to take it. Both are facts of the log. A view's name is the one in its text, and stays with its table once that has taken it.

| Option | Why not |
|---|---|
| Refuse a part that starts in a gap | The follower's only way on is a new copy |
| Show nothing in a gap | A follower that takes a renamed table's new name would get all its rows again |
| A view follows its table alone | A view that is made again after a swap would miss the old table's deletes |

**A wrong first try.** The written names were more arguments of the call. Those count in a view's lineage, so a renamed table's view had no shown definition. They now travel beside the arguments.

**A second wrong try.** The view's name stayed with its table from the last entry in which that took it. Undoing a swap moved that entry, and so changed rows that the view had given.
The first such entry would move with the horizon. It is now the entry that saved the view with that table, which later renames cannot move: `history/view_of_feed_changes_after_swap_back`.

It changes answers, so it waits for cluster version 6, and an earlier read of the feed is not settled.
Tests: `history/feed_parts_across_swaps`, `history/view_of_feed_takes_namesake`, and `parts_join_up_however_tables_are_swapped`.
