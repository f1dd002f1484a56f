# W160: a large dump repeated the rows of a small one

**Found by** the `imports7` tester, a model.

**How it showed.** A dump of 80 rows was loaded, then one of 150,000 that had them. All 80 were there twice.

**Cause.** The fix of W109 kept a quarter as many hashes for each table, too few to meet the earlier load's.

**Fix.** It keeps as many as before, for each table.

**Cost.** Up to a few MB for each large table of a dump. An earlier load under about 1/4,000 of the dump is still missed.

**Tests.** `files/grown_dump_repeats_small_one`.
