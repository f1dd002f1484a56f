# W8: `daybook.position` was that of an earlier statement

**Found by** the `promises` and `txn` testers, models.

**How it showed.** Inside `BEGIN` it came one statement late. `SELECT ...; SHOW daybook.position` gave the position from before the `SELECT`.

**Cause.** The position was set when a held result was released, which is after the parameters and `ReadyForQuery` have been written. `SHOW` did not wait.

**Fix.** Each result carries its position, and a held one reports it in its own gap. The session orders positions by their statements' numbers, so a result
that is released late does not replace that of a later `AS OF`. `SHOW` releases first, and is refused between a write and its commit.

**Test.** `crates/wire/tests/wire/positions.rs`. Regressions: `position_in_block`, `show_position_stale`.

**Cost.** `SHOW daybook.position` after an uncommitted write now gets `0A000`. It used to give a position that lacked the write.
