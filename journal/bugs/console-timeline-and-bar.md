# The console called a live record deleted, and five smaller untruths

**Found in** 0.4.0.

**Whose version is it.** Before a key is added, several rows can have it. The timeline merged their versions, so a duplicate's deletion was the newest.

| Option | Verdict |
|---|---|
| Leave the duplicates out | An auditor at that position sees two rows in the table, and one in the timeline |
| Follow only the row that has the key today | A record that was deleted and typed in again would lose its first life |
| **At each position, the record is the row that kept the key longest. Mark the others** | Chosen. It also covers a duplicate that was given another key, and the deletion of the older twin |

`history/timeline_agrees_with_the_table` checks 40 seeded histories against the table's own states, before and after a horizon. 0.4.0 has 674 wrong answers in it.
Its first version failed 11 times through its own fault: a row that has left the key is followed only until the key is added.

**Changes to the table** were kept only while the record lived. Now they run from its first version to its last deletion. A column added in a gap is shown without a value.

**The bar** waited for the position's lookup before it moved, so a paused node left the old page under the new number. The page is now dimmed once the
bar is edited, and hidden after 300 ms without an answer. Each move built the page anew, which lost typed text: Enter was only one way of several.

**Not done.** Of over 200 duplicates of one key, those that gave it up first are not followed to their other keys.
