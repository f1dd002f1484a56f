# R40: a restore that was killed at its last step could not be run again

**Found by** the `operator4` tester, a model.

**How it showed.** "log1 already exists".

**Cause.** `unfinished` was removed before `cluster.toml` was written. The other order could let a used folder be cleared.

**Fix.** The configuration is written into `unfinished`, below a comment with what that said, and the file is renamed. `init` and `up` end the same way.

**Cost.** A new `cluster.toml` starts with that comment.

**Tests.** `a_restore_takes_over_an_unfinished_up_and_can_be_repeated_until_its_last_step` in `crates/cli/tests/cluster/backups.rs`, and the script `restore_last_step_fails`, which now kills at the rename too.
