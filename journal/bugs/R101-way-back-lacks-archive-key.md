# R101: 0.5.0 could not restore an archive that the new command had set

**Found by** the `operator2` tester, a model.

**How it showed.** Before an upgrade was complete, and after any `member remove`, `archive set` saved no key file. 0.5.0 cannot derive the key.

**Cause.** [W177](W177-off-site-keys-lack-archive-key.md)'s fix saves none for a cluster that may have been restored, which it tells by retired members.

**Fix.** A restored cluster is told by its log's first entry, which names another cluster. Only its first `archive set` waits for cluster version 7, and only if it lacks its parent's `archive.key`.

**What failed.** Telling it by its retired log replicas failed `upgraded_heir_loses_old_key`. Telling it by any retired member refused every cluster that had removed one.

**Cost.** That refusal, during an upgrade. Copying the file lifts it, and the old command still works. It [ended](../mixed-clusters-start-at-0.6.0.md) with 0.7.0, whose commands do not connect to 0.5.0.

**Why it stayed.** 0.5.0's nodes do not say whether the parent had an archive. A new file could later replace the parent's only key off the site. Writing with the key of backups needs no file, but the parent may have retired that key.

**Test.** `upgrades/way_back_lacks_archive_key`, which no longer accepts the refusal.
