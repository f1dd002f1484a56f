# W217: a hung archive stopped a sound one, after two log replicas were refilled

**Found by** the `operator2` tester, a model.

**How it showed.** A write that was 20 s old was not in the sound archive when the site was lost. At most 10 s are promised.

**Cause.** A replica that takes a floor reads its tree's edge from an archive, on the tree's thread. Nothing asked the other archive while the first hung for 30 s. A part needs a checkpoint, and that needs a majority of trees.

**Fix.** The edge is read on other threads, and begun again after 2 s, as tiles are. That try passes over an archive that is overdue.

**Cost.** Up to 2 s of that stall remain.

**Test.** `archives/new_replicas_wait_on_hung_archive`.
