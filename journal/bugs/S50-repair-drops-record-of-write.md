# S50: a write that ended during a repair left no record

[Its other cases](S50-missing-and-needless-gaps.md) have their own page.

**Found by** the `suspects` tester, a model.

**How it showed.** A `strict` role that had once been `off` was told its counts of rows, with no record and no gap.

**Cause.** A record that is made after its statement took the role's mode from the newest local catalog. During a repair that is half replayed. A refusal's record did the same.

**Fix.** The mode comes only from a view that is being served. With none, the default holds, which is the strongest.

**Cost.** During a repair, such a statement or refusal of a role in a weaker mode waits as a `strict` one does.

**Left.** A repeat's check of privileges still reads the newest local catalog. No test has reached that window.

**Test.** `read_log/repair_drops_record_of_write`.
