# W59: an abandoned dump held back all later ones

**Found by** the `imports` tester, a model.

**How it showed.** After a stopped dump's table was emptied, every later dump for it needed `--again`. W10's fix brought this in.

**Cause.** The check asked only whether the other load had finished.

**Fix.** A dump that finds the table empty notes that the other's rows have gone, and so does one with another label once the table has been empty
since the other's last part. The note outlasts the history that showed it. A dump no longer counts a second run of itself as a rival.

**Wrong guess.** Passing over any load whose table has been empty since. With the rows put back, a changed copy would load them twice.

**Cost.** One entry for each abandoned load and table.

**Tests.** `an_abandoned_dump_holds_back_others_only_until_its_rows_have_gone` and `so_does_a_stopped_dump` in `crates/cli/tests/cluster/imports.rs`.
