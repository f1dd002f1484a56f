# W70: a commit that was only foreseen freed a request that had failed

**Found by** the `retries3` tester, a model. The fix of W70 had caused it.

**How it showed.** With psqlODBC's `UseDeclareFetch=1`, one request got `23505`, then `40001` at an earlier write, and was then saved.

**Cause.** The first write after a cursor `WITH HOLD` gets the error that a commit would. That took the refusals back, though the try had yet to reach them.

**Fix.** No commit is foreseen at a write that an earlier try went on from to an error. Giving `40001` without freeing the request would never end, and foreseeing nothing would lose a write in autocommit.

**Test.** The regression `held_cursor_frees_failed_request`.

**Cost.** None known.
