# A quiet projection that is put back to an old copy loses reads with no gap

**Found by** the `reads` tester, a model (reads-3).

**How it showed.** A quiet projection's folder is copied. 25 s later a `synced` role reads 20 times while the log is away. The projection dies and
starts on the copy. No read and no gap is listed.

**Cause.** A folder ages only after a commit, and the log hears of that with a later batch. So the copy and the log are just as they would be had nobody read.

**Fix.** While any role has a weaker mode, each projection ages its folder every 10 s and commits that, even when it is idle.

**Cost.** In such a cluster an idle log grows by 8,640 small entries a day for each projection. A cluster with only the default mode still writes nothing when idle.

**Ways that were weighed, and not built.** Each breaks something else:

- The first read after 10 s of quiet waits for a commit. Then a `synced` role is refused while the log is away, which is what the mode is for.
- A gap at each start after a kill of a quiet projection. Then a plain kill, which loses nothing, casts doubt on every record.
- Ageing only while such a role has a session. The superuser who is kept for emergencies logs in when the log can no longer write.

**Test.** `an_idle_folder_grows_older_than_its_copy_while_a_role_has_a_weaker_mode` in `crates/session/tests/session/gaps.rs`, and
`tests/regressions/scripts/read_log/old_copy_leaves_no_gap.py`.
