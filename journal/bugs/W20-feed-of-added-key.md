# W20: a copy kept from the feed lost rows under an added key

**Found by** the `past` tester, a model.

**How it showed.** After `UPDATE t SET id = id + 1`, the feed said "3 became 4" and then "4 became 5". A copy that removes
the old key and stores the new one kept one row of three.

**Cause.** The feed gave an entry's writes by hidden key.

**Fix.** If the key is enforced on both sides of an entry, its writes are regrouped by that key. The rows that a change of
schema implies are read through the key's index, so they come in the same order as under a declared key.

**Tests.** `session/tests/session/past/twins.rs`, and the script `feed_with_added_key`.

**Cost.** One more lookup for each such row.
