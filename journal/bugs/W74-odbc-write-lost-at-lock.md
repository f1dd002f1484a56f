# W74: with psqlODBC's `UseDeclareFetch=1`, a write in autocommit to a locked row succeeded and was not saved

**Found by** the `retries` tester, a model.

**How it showed.** The update gave a count of 1. The driver's own `COMMIT` then ran out of time behind the lock, unheard.

**Cause.** The first write after a cursor `WITH HOLD` checked its reads, but not who held its keys.

**Fix.** It first waits for those holders, as its commit would, and keeps no place in the queue.

**Test.** The end of `crates/session/tests/stories/lost.txt`, and the regression `odbc_write_lost_at_lock`.

**Cost.** One more round trip to the leader for that write.

**What is left.** A lock that is taken between the write and the `COMMIT` is W74's open race. A transaction with locks of its own does not wait, since its place could not give the claim back.
