# W18: the horizon changed an `_op` once a key had been dropped and added in one transaction

**Found by** the `history` tester, a model. The fix of W20 had caused both cases.

**How it showed.** A reload that dropped its added key first and added it last showed updates, which became inserts at the horizon.
And an earlier change of key, an insert, became an update at the horizon once the key had been built again over the same rows.

**Cause.** History took the key to have held without a break. At the horizon it asks the key's index for the op, and the new index
had only inserts, all from the entry that built it.

**Fix.** A key that is built in a reload logs its entries as the load would have, as updates where the old index had the key.
A key that is built again over the same rows is a new key (`Lineage::key_since`), as when two transactions do it. Breaking the key in
the first case too was not possible: the definitions do not tell an index that `TRUNCATE` moved from one built beside it.

**Tests.** `session/tests/stories/added_keys_again.txt`, and the cases `bulk` and `rebuilt` of the script `horizon_still_changes_op`.

**Cost.** After such a rebuild, an earlier change of key shows as an update of its row, as in 0.3.0.
