# W86: a request that was given up was dated at a position where its results were not true

**Found by** the `promises3` tester, a model.

**How it showed.** A try read 10, failed in a savepoint, and rolled back once the row was 20. Its repeat was given 10, with a `daybook.position` and a record of the read at which the row is 20.

**Cause.** `give_up` commits the record without the run's reads, and a repeat took the entry's position for that of its results.

**Fix.** The record has the run's position. A repeat reports it, records its reads there, and compares privileges from there on.
Checking the reads at the entry would have left no record whenever they had changed, which is when a repeat needs one.

**Test.** The story `dated` in `crates/session/tests/stories/refusals.txt`, and the regression `given_up_request_misdated`.

**Cost.** None. A record that 0.4.0 stored has no such position, and is dated as before.

**What is left.** The entry itself is still at a position where the error may no longer be true. It writes no row. The outside check replays a failed request at its entry, so its rule `ledger-serial` still objects: once in 512, in a short run after this fix.
