# W40: `up` turned an unfinished restore into an empty cluster

**Found by** the `operator` tester, a model.

**Cause.** `unfinished` did not say which command had left it, and any could clear it.

**Fix.** It names the command. Only that one, or `restore`, may clear it. `restore` writes it before it opens the backup, since one that failed
on its keys left no folder, and the manual's next line then made an empty cluster too.

**Cost.** A folder that 0.3.0's `init` or `up` left unfinished must be deleted by hand.

**Tests.** `a_folder_has_one_founder_and_an_unfinished_restore_stays_one` in `crates/cli/tests/cluster/backups.rs`, and the script `up_after_failed_restore`.
