# R107: inside `BEGIN`, the feed denies a committed position

**Found by** the `core2` tester, a model. **It is open.**

**How it shows.** The feed and `history()` get `YD001` for a start that committed after the transaction's snapshot. A new transaction succeeds.

**Cause.** They take the snapshot's position for the commit point.

**What failed.** On that error the transaction moved to a fresh commit point, as it does when the horizon passes it, and the statement ran again. If its results differed there, a writer got `40001` and a reader `55000`.
The `sqlfix4` tester, a model, found five faults:

| Fault | Script that guards against it |
|---|---|
| A reader's cursor got `40001` for its later rows | `history/feed_moves_reader_into_40001` |
| It moved for a position that had not committed | `history/unborn_position_ends_transaction` |
| The `55000` left no step, so a true repeat got `22023` | `transactions/repeat_after_refused_move_gets_22023` |
| A cancel during the move cost a reader its snapshot | |
| A query whose rows had begun to leave still got `YD001` | |

Four were mended, each by another exception. The bug is only a misleading error, so the fix was undone.

**Not taken.** An empty answer would be true of the snapshot. But a follower goes on from `daybook.position`, which would take it back over changes that it has had.

**Test.** `history/feed_denies_committed_position`, which is expected to fail.
