# W192 (K10): an edited copy of a stopped load was added whole

**Found by** a model, reasoning about the rules for loads in 0.5.0. It is now shown on the real system.

**How it showed.** 0.4.0 stopped a load after two rows. After the upgrade, the file's bad line and its first line were corrected, and it was run with `--append`. It exited with 0, and the table had 1, 1, 2, 2, 3.

**Cause.** `load_is_unfinished` read only notes, and 0.4.0 wrote none. The client found such a load only by the file's first row.

**Fix.** Until a load with a note has begun in a table that has rows, the server also reads each role's receipts. A file with no last part is unfinished if the table has a row of its first part.

**What nearly failed.** I first asked for two digests of 32 digits. The second is not padded, so one load in 16 would have been missed, and the script passed all the same.

**Cost.** The first `--append` to such a table reads every import's receipts.

**Test.** `files/edited_copy_of_older_stopped_load`.

**What is left.**

- An edited copy of a *whole* load, under a new name, is added. Today's stock file can have the very bytes of a corrected copy of yesterday's, and one must load where the other must not. No rule on bytes can do both, so the name is the user's word.
- 0.3.0 marked no last part, so its stopped loads have the same records as its whole ones.

## Dumps

A dump that 0.4.0 stopped did the same, as `files/edited_copy_of_older_stopped_dump` shows. The server now follows each dump's chain of receipts.
It is unfinished if neither 0.4.0's note nor a last part ends it, and the table has a row of any of its parts.
