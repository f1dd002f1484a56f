# W60: an index changed the order of a join over the history of an added key

**Found by** the `history` tester, a model. The fix of W20 had caused it; 0.3.0 was right.

**How it showed.** `history('fill') h JOIN drug d ON d.id = h.drug ... LIMIT 4` gave other rows once `fill (drug)` had an index.

**Cause.** A join that runs its members in another order sorts its rows back, and numbered this member's rows for that. But each
lookup through the index gave other rows, and numbered them from the start.

**Fix.** A lookup gives each version a rank that depends on the version alone: its entry in the key's index, its position,
deletes first, and its stored row. That is the order of the whole history. The key's columns would not do, since they read as NULL
from before they were added. Forbidding such lookups would have made these joins read all history. A subquery is looked up only
by members written before it, so its numbers can be compared.

**Test.** `session/tests/stories/added_key_joins.txt`, with shared and NULL keys from before the key.

**Cost.** One more encoded key for each row of such a join.
