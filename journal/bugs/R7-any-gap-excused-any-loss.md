# The fault checker let any gap excuse any lost record

**Found by** a model, from reading the checker.

**How it showed.** It did not show in a run. One gap on a projection passed all of its lost `synced` records, whatever their time.

**Cause.** The recorder copied only the names of the projections that had gaps.

**Fix.** It copies each gap's ends, moved to its own clock, and a lost read must overlap one.

**Test.** `synced_read_lost_before_its_gap` and `synced_read_lost_after_its_gap` in `tests/faults/test_checker.py`.

**Cost.** That rule now trusts the projections' clocks to within 0.1 s, unless one was made to jump.
