# A quiet projection that is put back to an old copy loses reads with no gap

**Found by** the `reads` tester, a model (reads-3). **Open.**

**How it shows.** A quiet projection's folder is copied. 25 s later a `synced` role reads 20 times while the log is away. The projection dies and
starts on the copy. No read and no gap is listed.

**Cause.** A folder ages only after a commit, and the log hears of that with a later batch. So the copy and the log are just as they would be had nobody read.

**Ways that were weighed, and not built.** Each breaks something else:

- The first read after 10 s of quiet waits for a commit. Then a `synced` role is refused while the log is away, which is what the mode is for.
- A gap at each start after a kill of a quiet projection. Then a plain kill, which loses nothing, casts doubt on every record.
- Each projection commits its age every 10 s, even when idle. This works, but an idle log then grows for ever, by 8,640 entries a day for each
  projection. It is the one to try, perhaps only while a role has a weaker mode.

The default mode, `strict`, loses no read this way.

**Test.** `tests/regressions/scripts/read_log/old_copy_leaves_no_gap.py`, which fails.
