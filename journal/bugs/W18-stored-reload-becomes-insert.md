# W18: a reload that 0.3.0 stored still turns from update to insert at the horizon (open)

**Found by** the `record` tester, and again by the `history` tester, both models.

**How it shows.** 0.3.0 wrote `TRUNCATE` and `INSERT` on over 1,000 rows in one transaction. `history()` gives a key that was put
back as an `update`, and as an `insert` once the horizon has reached that entry. Its values, position and actor do not change.

**Cause.** The entry logged inserts. Only the old space says which keys had a row, and the horizon expires it.

**Tried.** Always showing the op that was stored was built, and run on a cluster that 0.3.0 wrote. The horizon then changes nothing,
but the key's history is `insert`, `insert`, with no delete between. That is wrong at once, for every such reload, also where no
horizon ever moves, so it was undone.

Asking the log was built too. For inserts at or before the horizon, from the entry that moved the table, a scan of its history read the log backward to find which keys had a row.
That passed all three cases of the script. But an entry does not say which space the table left, nor that a key was never written, so the search goes back to the table's creation or previous move, through every other table's entries.
A lookup of one key went from 2 ms to 1 s with only 3,000 entries in between, in a debug build, and pays that in every query. On a long log, `history()` of such a table would time out for good, where now only this `_op` is wrong.
Sparing newer reloads would not help the tables that it is for. It was undone.

**Weighed, and not built.**

- A made-up delete beside the stored insert gives a key two versions at one position. `ORDER BY _position DESC LIMIT 1` would then
  call a live row deleted.
- Keeping the old keys would keep expired data past the horizon.
- A bit for each of the entry's writes could be stored before the horizon passes it. That is a new stored format, and a step that
  every move of the horizon must wait for. It is the one way left, and does not help where the horizon has passed already.

**Test.** The case `stored` of the script `horizon_still_changes_op`, which needs the binary of 0.3.0, still fails.
A hold just before the entry keeps the update.
