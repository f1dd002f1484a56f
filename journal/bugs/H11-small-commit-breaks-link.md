# H11: a small transaction could never commit, and broke its projection's link

**Found by** the `scale` tester, a model.

**How it showed.** 300 updates that each tested a cell of 1 MB and set it to NULL ended in `40003` on every try, as did other clients' inserts.

**Cause.** Each mergeable update carries the old cells that it tested. Only the body was measured, so the proposal passed the largest frame, and the leader closed the link that all clients share.

**Fix.** A transaction's merge steps get 16 MiB, and later updates are plain reads and writes. The bounds of ranges had no limit either, since they come from arguments, and are now cut at 16 KiB, twice the longest key. Keys, live keys and speculative rows were bounded already.

**Test.** `a_proposal_carries_only_so_many_old_cells_and_the_other_rows_are_plain_reads` in `crates/write/tests/races/rebase.rs`, `the_leader_is_sent_short_bounds_that_cover_the_long_ones` in `crates/projection/src/client/read_set.rs`, and the regression `small_commit_breaks_link`.

**Cost.** Past that size, an update runs again after a conflict where it would have been merged.
