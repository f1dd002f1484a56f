# W9: a damaged or missing `head` made a sound backup unrestorable

**Found by** the `user` and `tools` testers, both models.

**Cause.** Opening a backup took the cluster's id from `head`, though every part has it too.

**Fix.** `restore` takes it from the first part. Only `head` shows that the last parts are not lost, so the command then requires `--position`, and
names the last one that is there. `backup` and `verify` still report the file.

**Cost.** None.

**Tests.** `without_its_head_a_backup_restores_to_a_position_that_is_named` in `crates/backup/tests/backup/damage.rs`.
