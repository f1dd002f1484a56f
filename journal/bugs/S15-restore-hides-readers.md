# After a restore, `readers()` left readers out and showed no gap

**Found by** the `operator3` tester, a model.

**How it showed.** A role read a record after the last backup. After the restore `readers()` was empty, and the gap said that only logins and refusals could be missing.

**Cause.** A restore was taken for the loss of each projection's folder, which puts only the weaker modes at risk. But it cuts the log, and loses committed records too.

**Fix.** The restore has a gap of its own, which the first projection to start commits before it answers from its folder (`read-log/src/gap.rs`). It does not
depend on claims, so it also covers projections that the new layout lacks. A restore by an earlier release gets one at the upgrade, unless the horizon has passed it.

**Test.** `a_restore_makes_one_gap_whatever_the_modes` in `crates/session/tests/session/gaps.rs`, and the script `read_log/restore_hides_readers`.

**Cost.** Every record of a restored cluster shows that gap, even if nothing was read after the backup. The log cannot know.
