# W88: a cursor's write was still lost if Flush came over a second after Execute

**Found by** the `answers2` tester, a model. 0.3.0 and 0.4.0 have it too.

**How it showed.** Through a proxy that delayed pg-cursor's Flush: rows, no error, and nothing saved.

**Cause.** The server waited one second for the message after an Execute, and then ran it as part of a longer transaction.

**Fix.** An Execute that would commit early waits for the next message without a limit. Its client can expect no answer before it sends one.

**Test.** `a_stall_after_execute_neither_delays_a_cursors_commit_nor_cuts_a_batch` in `crates/wire/tests/wire/portals.rs`, and the regression `cursor_write_lost_after_stall`.

**Cost.** None is known.

**Other ways.** Committing when nothing has come would cut a stalled batch whose writes have a row limit.
