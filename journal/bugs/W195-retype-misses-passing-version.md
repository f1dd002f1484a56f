# W195: a change of type missed a version that came and went

**Found by** the `promises` tester, a model.

**How it showed.** While a change from `DATE` to `TIMESTAMP` was open, a clerk wrote a year that no timestamp holds, and corrected it. The change committed, and `history()` showed `infinity`.

**Cause.** Old versions were tested at the snapshot, and later writes by a watch, which sees only a key's last state. That is enough for a constraint, which is about live rows.

**Fix.** `Rule::Lasting` has its watch test each version of a changed key since the snapshot. A plain conflict with any write would have been simpler, but would make the change wait for every writer.

**Cost.** One more read for each row that changes meanwhile.

**Test.** `schema/retype_turns_version_into_infinity`, also with a value that is put back and a row that is deleted again.
