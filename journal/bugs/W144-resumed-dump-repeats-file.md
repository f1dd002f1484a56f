# W144: a resumed dump repeated a file's rows

**Found by** the `imports6` tester, a model.

**How it showed.** A dump stopped in one table. A later table was loaded from a file of the same rows. The dump's next run added them again, with exit 0.

**Cause.** Only a dump's first run compared it with other loads.

**Fix.** Each run does so before its first part, for the tables that the dump has not reached, and leaves its own load out. The refusal has its own message, since `--again` would repeat the loaded lines.

**Cost.** A resumed dump also waits for, or is refused by, another stopped load in such a table.

**Tests.** The script `resumed_dump_repeats_file`.
