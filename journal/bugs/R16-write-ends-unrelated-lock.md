# R16: after a cursor `WITH HOLD`, a large write ended the locks of rows that it did not touch

**Found by** the `retries2` tester, a model. The fix of W74 had caused it.

**How it showed.** An update of 5,000 even rows waited 2 s for a holder of two odd rows, which then got `40001`.

**Cause.** `await_holders` claimed spans that join neighbours past 1,536 keys.

**Fix.** It claims the exact keys, 1,536 at a time, and gives each piece back before the next.

**Test.** The end of `crates/session/tests/stories/lost.txt`, and the regression `write_ends_unrelated_lock`.

**Cost.** The first write after such a cursor takes a round trip to the leader for every 1,536 keys.
