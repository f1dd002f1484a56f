# S30: a restart forgets a rival list's revocation (open)

**Found by** the `disks2` tester, a model.

**How it shows.** log3 knows of proj3's removal only from a rival list. It restarts while the other log replicas are down, and feeds proj3 records from after the removal.

**Cause.** `Membership` keeps rival lists only in memory, while the replica goes on storing later entries. Before [the fix of S30](S30-rival-lists-never-heal.md) it never honoured them.

**Not fixed.** Nothing was tried. The likely fix saves rival lists beside `cluster.toml`, and loads them before listening. That is a new stored file, which must bear damage, full disks and folders that nodes share, and there was no time to test it. `member join`, run when `status` advises it, saves the revocation.

**Test.** `access/restart_forgets_revocation` shows it.
