# W106: `up` made an empty cluster after an interrupted `up` and a failed restore

**Found by** the `operator4` tester, a model.

**Cause.** `restore` wrote `unfinished` only if there was none, so the file still named `up`.

**Fix.** It always puts its own name there, and keeps the list of what may be cleared.

**Cost.** None.

**Tests.** `a_restore_takes_over_an_unfinished_up_and_can_be_repeated_until_its_last_step` in `crates/cli/tests/cluster/backups.rs`, and the script `up_after_up_and_restore`.
