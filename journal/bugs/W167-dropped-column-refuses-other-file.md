# W167: after `DROP COLUMN`, another file is taken for a copy

**Found by** the `imports7` tester, a model.

**How it showed.** A file of credits was refused as a copy of a file of debits.

**Cause.** The sample goes by the columns' places, which a drop moves.

**Fix.** The comparisons are gone. A new load needs an empty table or a name: see [loads.md](../loads.md).

**Cost.** None.

**Tests.** `files/dropped_column_refuses_other_file`.
