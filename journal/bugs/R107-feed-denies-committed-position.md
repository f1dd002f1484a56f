# R107: inside `BEGIN`, the feed denied a committed position

**Found by** the `core2` tester, a model.

**How it showed.** The feed and `history()` got `YD001` for a start that committed after the transaction's snapshot.

**Cause.** They take the snapshot's position for the commit point, and a transaction that had shown results never left its snapshot for that.

**Fix.** On that error it moves to a fresh commit point, as it does when the horizon passes it, and the statement runs again. If its results differ there, a writer gets `40001`. A reader keeps its snapshot, and gets `55000`.

**Not taken.** An empty answer would be true of the snapshot. But a follower goes on from `daybook.position`, which would take it back over changes that it has had.

**What failed.** The `sqlfix4` tester, a model, found that it also moved for a position that had not committed, and that a reader's cursor then got `40001` for its later rows.
Now the error carries its position (`unborn_position_ends_transaction`), and a reader that has had a streamed result stays where it is (`feed_moves_reader_into_40001`).

A repeat also got `22023` after that `55000`, which left no step. So a request with an id that cannot move keeps `YD001` (`repeat_after_refused_move_gets_22023`).

**Left.** So does a query whose rows have begun to leave before it reaches the feed, since it cannot run again (`long_result_with_feed_not_moved`).

**Tests.** In `history`: `feed_denies_committed_position` and `block_moves_to_named_position`.
