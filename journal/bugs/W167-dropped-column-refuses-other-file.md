# W167: after `DROP COLUMN`, another file is taken for a copy

**Found by** the `imports7` tester, a model.

**How it showed.** A file of credits was refused as a copy of a file of debits.

**Cause.** The sample goes by the columns' places, which a drop moves.

**Fix.** **It is open.** No fix was built. Three rounds of fixes to these comparisons each left another hole or refused a sound file.

**Cost.** None.

**Tests.** `files/dropped_column_refuses_other_file`, which is expected to fail.
