# R110: a true receipt of 0.5.0 for `readers()` or `daybook.reads` can fail its replay

**Found by** the `trailfix2` tester, a model. **It is open,** and no fix has been tried.

**How it shows.** The replay fails, with the pointer to the changelog's corrections. The signatures still verify.

**Cause,** by reading. The new cutting of passwords, and the new test for a receipt's statement, apply to records at every position. A replay falls back to 0.5.0's rules only for policies.

**Test.** `upgrades/old_readers_receipt_refuted`, which is expected to fail.
