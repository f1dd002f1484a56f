# R107: inside `BEGIN`, the feed denied a committed position

**Found by** the `core2` tester, a model.

**How it showed.** The feed and `history()` got `YD001` for a start that committed after the transaction's snapshot.

**Cause.** They take the snapshot's position for the commit point, and a transaction that had shown results never left its snapshot for that.

**Fix.** On that error it moves to a fresh commit point, as it does when the horizon passes it, and the statement runs again. If its results differ there, a writer gets `40001`. A reader keeps its snapshot, and gets `55000`.

**Not taken.** An empty answer would be true of the snapshot. But a follower goes on from `daybook.position`, which would take it back over changes that it has had.

**Cost.** A reader that cannot move gets `55000` for a position that has not committed, too.

**Tests.** In `history`: `feed_denies_committed_position` and `block_moves_to_named_position`.
