# A file of records that was emptied, zeroed or gone left no gap

**Found by** the `reads` tester, a model (reads-4). **Open** for a file that is gone.

**How it showed.** After 20 answered `synced` reads, the files were cut to length 0, began with 4 KiB of zeros, or were missing. No read and no gap was listed.

**Cause.** A file that was being made was short, and a free one was all zeros, so neither could count as damage. Nothing lists the files that should exist.

**Fix.** A file gets its name only once it has its size, and a free one starts with a mark. So one that is short or starts with zeros is damaged.

**Test.** `a_kill_makes_no_gap_and_a_lost_or_damaged_folder_does` in `crates/session/tests/session/gaps.rs`.
`tests/regressions/scripts/read_log/emptied_file_leaves_no_gap.py` still fails, on its third case alone.

**Cost.** A rename for each new file. A power cut before a new file's first sync may give a gap where nothing was lost.

**What is left.** `read-log-custody` could list the files. The list must be synced after a file is made and before an answer relies on it, and again
before one is removed, all without holding up the spool on a slow disk. That was designed this far, and not built for lack of time.
Asking only that some file exists would pass the script, and miss the loss of one file of two.
