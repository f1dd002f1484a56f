# A file of records that was emptied, zeroed or gone left no gap

**Found by** the `reads` tester, a model (reads-4).

**How it showed.** After 20 answered `synced` reads, the files were cut to length 0, began with 4 KiB of zeros, or were missing. No read and no gap was listed.

**Cause.** A file that was being made was short, and a free one was all zeros, so neither could count as damage. Nothing lists the files that should exist.

**Fix.** A file gets its name only once it has its size, and a free one starts with a mark. So one that is short or starts with zeros is damaged.

**Test.** `a_kill_makes_no_gap_and_a_lost_or_damaged_folder_does` in `crates/session/tests/session/gaps.rs`.
`tests/regressions/scripts/read_log/emptied_file_leaves_no_gap.py` too.

**Cost.** A rename for each new file. A power cut before a new file's first sync may give a gap where nothing was lost.

**A file that is gone.** `read-log-custody` now lists the files. The thread that syncs lists a new one before any `synced` answer relies on it,
and strikes a spent one off before it removes it. Asking only that some file exists would have passed the script, and missed the loss of one file of two.
Making a file takes two more syncs, so four free ones are kept, not two. A `batched` answer does not wait for the list, so a file that
vanishes within one sync of its making, with no power cut, would still go unnoticed.
