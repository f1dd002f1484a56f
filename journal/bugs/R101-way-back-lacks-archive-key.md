# R101: 0.5.0 could not restore an archive that the new command had set

**Found by** the `operator2` tester, a model.

**How it showed.** Before an upgrade was complete, and after any `member remove`, `archive set` saved no key file. 0.5.0 cannot derive the key.

**Cause.** [W177](W177-off-site-keys-lack-archive-key.md)'s fix saves none for a cluster that may have been restored, which it tells by retired members.

**Fix.** Such a cluster's first `archive set` waits for cluster version 7, after which there is no way back. Until then, 0.5.0's command does it.
I first tried to tell a restored cluster by its retired log replicas, and `upgraded_heir_loses_old_key` failed.

**Cost.** That refusal, during an upgrade.

**Test.** `upgrades/way_back_lacks_archive_key`.
