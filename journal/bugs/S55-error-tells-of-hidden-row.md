# S55: an added check quoted a row that a policy hides

**Found by** the `access` tester, a model.

**How it showed.** An owner under `FORCE ROW LEVEL SECURITY` added `CHECK (code::int > 0)`, and the cast's error quoted a hidden value.

**Cause.** The test of existing rows passed the evaluator's error on. An index's build did not.

**Fix.** Unless the role reads the whole table, the error keeps its code and loses its text. So does that of the cast which `ALTER COLUMN ... TYPE` tries on every version, which has no test of its own.

**Test.** `access/added_check_quotes_hidden_row`.
