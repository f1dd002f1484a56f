# R96: a true receipt of 0.5.0 fails its replay if a policy asks about a missing role

**Found by** the `namefix` tester, a model. **It is open,** and no fix has been tried.

**How it shows.** A policy had `pg_has_role` of a dropped role, which 0.5.0 took as false. Its receipt is now `FAILED` on replay, with `42704`.

**Cause,** by reading. The fix of S53 holds in every edition. It stays, since the old answer could open rows. An edition for cluster version 7 would let a replay keep it.

**Test.** `upgrades/old_receipt_fails_on_missing_role`, which is expected to fail.
