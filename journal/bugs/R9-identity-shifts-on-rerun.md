# R9: a second run gave a statement the identity values of one that had timed out

**Found by** the `races` tester, a model.

**How it showed.** After a timeout in a savepoint, a client was shown an id that nobody changed, and `COMMIT` got `40001`.

**Cause.** Draws were replayed by their order in the whole transaction. A statement that met a passing error left its draws behind, and was not run again.

**Fix.** Draws are kept by statement.

**Test.** `a_statement_keeps_its_identity_values_when_an_earlier_one_is_left_out` in `crates/session/tests/session/reruns.rs`, and the regression `identity_shifts_on_rerun`.

**Cost.** If a second run inserts more rows in an early statement, their ids are above those of its later statements.
