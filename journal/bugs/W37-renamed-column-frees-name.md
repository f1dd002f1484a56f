# W37: after another's `RENAME COLUMN`, `COMMIT` saved a dose of 5 as 900

**Found by** the `third` tester, a model. 0.3.0 has it too. The fix for an added column had opened it again.

**How it showed.** `UPDATE rx SET dose = (SELECT dose FROM (SELECT * FROM advice) a) WHERE dose > 100` was answered. Another session
renamed `advice.dose`, so at the commit the name meant the outer column.

**Cause.** The binding compared only which cells were used. The `*` and the `WHERE` kept those the same, wherever the name went.

**Fix.** It compares each used column's name too. An unused column that takes a name becomes used, which was already noticed.

**Test.** `an_answered_write_never_commits_as_other_work` in `crates/session/tests/session/reruns.rs`: a name lost, a name gained, and a
`NATURAL JOIN`.

**Cost.** An answered write gets `40001` if a column that it takes only by `*` is renamed, even where that is harmless.
