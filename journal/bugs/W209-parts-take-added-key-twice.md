# W209: work in parts took a key twice, if the primary key was added later

**Found by** the `core2` tester, a model.

**How it showed.** A row that had been converted was deleted and inserted again, and the work multiplied its dose a second time.

**Cause.** The work went by stored keys. Under an added primary key those are hidden ones, and each insert draws a new one.

**Fix.** Such work goes through the key's index, and stores that key's columns with its progress. It stops with `22023` if the key is dropped or changed.
Refusing these tables would have been shorter, but they are ordinary.

**Cost.** The progress has a second format, under cluster version 7. Those parts look each row up, and are run again where others are mended.
Work that began before version 7 goes on by hidden keys, since its progress says nothing else.

**Test.** `transactions/parts_take_added_key_twice`.

**What the fix broke,** as the `labelfix2` tester, a model, found. An update of the added key moved rows ahead of the work, and changed them twice. And `ON CONFLICT DO NOTHING` kept other rows than the whole statement.
Both go by hidden keys again, as does any update under a generated key. For those, a row that is deleted and inserted again meanwhile can still be taken twice.
Tests: `transactions/parts_update_added_key_twice` and `parts_keep_other_duplicate`.
A larger scale of the key stopped the work for good: `parts_stuck_after_wider_key`. On a busy machine, that tester timed 150,000 rows beside their writers at 6.6 s, against 0.9 s before.

## Work that goes by hidden keys

**Fix.** A part leaves out a row that was inserted since the work began, if an earlier row gave up its primary key after the work had passed it. The histories of the key's entry and of the progress tell that, so nothing new is stored, and it serves work that 0.5.0 began.
A key that was given up before the work reached it is still taken. A key that returns during a part makes that part run again.

**Not taken.** Leaving out every new row would miss those that were saved again before their turn.

**Cost.** One more scan of each part's rows. A part that leaves a row out is not mended.

**Left.** That history is gone once the horizon has passed it, or a large `TRUNCATE` has moved the index. `transactions/parts_take_reloaded_key_twice` shows the second. Following the index through its moves was not tried.

**Test.** `work_by_hidden_keys_takes_no_added_key_twice`. Before, two of its statements counted 3,597 rows of 3,000.

The `queryfix4` tester, a model, found two more that are left: an older row that is updated to a covered key, and a key that is dropped and added again. See `transactions/parts_take_moved_key_twice`.
Leaving the first out would make a swap of two keys skip a row, so it was not tried.

## One rule in place of the patches

Each patch of the hidden order left cases, since it had to infer from history what going by the key knows. So work on a table with a primary key now always goes by that key, and the code that read that history is deleted.

| What went by hidden keys | Now |
|---|---|
| An update of an added key | `0A000`, as for a declared one. A generated key counts only if the update reaches it |
| `ON CONFLICT DO NOTHING` | By the key, and within a part too. Its rows were otherwise read in stored order, so that the winner depended on the parts' sizes |
| An insert from the past | By the key from cluster version 8. Before that, 0.6.0 could take over a part and would read today's index. Either order is safe, since the past does not change |
| Work that has begun by hidden keys | `22023` with its parts' positions. Starting again would repeat every part |

**Cost.** Those inserts look each row up. Under an added key they may keep another duplicate than the whole statement, which SQL allows.

`status` names unfinished work by hidden keys. Its progress holds neither the statement nor the table that it goes through, so any added key among its tables counts.
That is a note and not advice, since nothing can ever clear it but dropping the table.

**Tests.** `transactions/parts_take_moved_key_twice`, `parts_take_reloaded_key_twice`, `parts_take_expired_key_twice`, `upgrades/old_work_by_hidden_keys`, and the last three of `in_parts.rs`.
