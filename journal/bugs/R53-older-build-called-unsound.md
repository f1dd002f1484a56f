# R53: `status` called a running cluster of version 4 unsound, and gave no reason

**Found by** a tester, a model, as a lead. No release had it.

**How it showed.** Every replica "runs, but the leader cannot count on it to commit", and the advice was to check networks and disks.

**Cause.** The older leader does not report who is sound, which read as nobody.

**Fix.** A node reports its build's cluster version. `status` names those that do not, and says to use their own binary, or to upgrade by a full stop. `--wait` still fails, since it cannot judge them.

**Test.** `an_older_build_is_named_and_not_called_unsound` in `crates/node`.
