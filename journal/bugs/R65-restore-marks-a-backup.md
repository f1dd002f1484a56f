# R65: `restore` left `unfinished` in a backup's folder

**Found by** the `imports` tester, a model.

**How it showed.** The file stayed there. Backups went on.

**Cause.** `restore` marks `--dir` before anything else, even if that is a backup, as when it is swapped with `--from`.

**Fix.** It refuses a `--dir` that holds a backup.

**Test.** `restore_into_a_backup_is_refused_and_writes_nothing` in `crates/cli/tests/cluster/slips.rs`.
