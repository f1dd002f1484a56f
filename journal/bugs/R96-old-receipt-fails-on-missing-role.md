# R96: a true receipt of 0.5.0 failed its replay if a policy asked about a missing role

**Found by** the `namefix` tester, a model.

**How it showed.** A policy had `pg_has_role` of a dropped role, which 0.5.0 took as false. Its receipt was `FAILED` on replay, with `42704`.

**Cause.** The fix of S53 held in replays too. It stays for live queries, since the old answer could open rows.

**Fix.** If a receipt's policies date from before cluster version 7 and today's replay fails, it is replayed by 0.5.0's rules for policies, and passes with the note that today's answer differs.
Any other difference from before version 7 still fails, and now points to the changelog's corrections.

My first fix kept only that one rule. The `labelfix2` tester then refuted receipts by the fixes of W211 and S60, so one edition now has them all, and the types of the position read.

**Rejected.** A third version of receipts would say which release signed. But during an upgrade both must sign the same bytes.

**Tests.** `upgrades/old_receipt_fails_on_missing_role` and `upgrades/old_receipt_refuted_by_policy_fixes`.
