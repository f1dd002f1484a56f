# `RESTRICT` let a row be deleted

**Found by** the `sql` tester, a model (sql-3).

**How it showed.** A dispensing named its patient with `ON DELETE RESTRICT`, and its prescription with `CASCADE`. Deleting the patient
deleted the dispensing.

**Cause.** `RESTRICT` was tested after every cascade had run, when the child was gone.

**Fix.** Cascades go in waves, and each wave tests its `RESTRICT` keys first. A child that the statement or an earlier wave removed
does not count. Testing against the state before the statement alone would be simpler, but would refuse `DELETE` of a whole table that
refers to itself, which 0.3.0 accepts.

**Test.** The two `RESTRICT` parts of `crates/write/tests/scripts/cascades.test`.

**Cost.** None.
