# R117: `verify` failed for good after a successful `backup`

**Found by** the `operator3` tester, a model. An earlier tester saw the same outcome in four of 2,387 rounds of damage. Those rounds were not run again.

**How it showed.** `head` was behind, and two parts past it were cut short. `restore` worked.

**Cause.** The first was replaced by a part that ran across the second's start. No round of checks read the second again.

**Fix.** A round writes again any unreadable part that starts inside a sound one, among the newest thousand. A `backup` that finds parts past its starting point checks what it has added too.
Deleting such a part would be simpler, but a backup's S3 key need not be able to.

**Cost.** One listing for each `backup`.

**Left.** The first of the two is replaced without a warning.

**Test.** `operations/backup_leaves_stray_part`.
