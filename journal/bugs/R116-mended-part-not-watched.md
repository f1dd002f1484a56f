# R116: once an archive's first part had been mended, its next damage went unseen

**Found by** the `operator3` tester, a model. 0.5.0 has it.

**How it showed.** 40 s after that part was cut short, `archive status` had no advice, and `restore` failed. The slow round would have mended it.

**Cause.** Each listing began at the oldest part of the one before, which had lacked the lost part.

**Fix.** A listing begins at the start unless a full thousand parts are watched. A mended part is watched at once.

**Cost.** It is read once more.

**Test.** `archives/mended_part_is_never_watched`.
