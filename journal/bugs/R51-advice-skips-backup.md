# R51: `status` advised `restore` with no `backup` first

**Found by** the `operator4` tester, a model, from an earlier tester's lead.

**How it showed.** With most log disks lost, the advice left out the backup that the manual wants at once. One more reboot puts the later writes out of a backup's reach. For a lone replica that was down, it offered an empty folder or `member replace`, and neither can work.

**Cause and fix.** The text. It now begins with `daybook backup`, and a lone replica has advice of its own.

**Tests.** `a_backup_comes_before_a_restore` and `a_lone_replica_is_not_to_be_emptied` in `crates/node`, and the case `advice` of `commands_mislead`.
