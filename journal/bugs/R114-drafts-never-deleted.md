# R114: what a killed writer left in a folder was never deleted

**Found by** a tester, a model, by reading.

**Cause.** A file is written as `NAME#NUMBER` and then renamed. Listings pass over such names, so each kill could leave 32 MiB for good.

**Fix.** The sweep of small parts, and each `backup`, delete those that are an hour old, if `NAME` is one of an archive's own. Deleting a live one would only fail its write.

**Cost.** Four listings for each sweep.

**Test.** `only_its_own_drafts_are_deleted_and_only_once_they_are_old`.
