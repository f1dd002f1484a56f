# S55: an error told of a hidden row

## An added check quoted a row that a policy hides

**Found by** the `access` tester, a model.

**How it showed.** An owner under `FORCE ROW LEVEL SECURITY` added `CHECK (code::int > 0)`, and the cast's error quoted a hidden value.

**Cause.** The test of existing rows passed the evaluator's error on. An index's build did not.

**Fix.** Unless the role reads the whole table, the error keeps its code and loses its text. So does that of the cast which `ALTER COLUMN ... TYPE` tries on every version, which has no test of its own.

**Test.** `access/added_check_quotes_hidden_row`.

## A view failed for just the hidden rows with a certain value

**Found by** the `suspects` tester, a model.

**How it showed.** A view showed released lab results, and left-joined a scale on `result::int`. Its reader asked for each id, and got `22P02` for just the unreleased results that were `POSITIVE`.

**Cause.** The outer join raised its error at once, before the join that would have dropped the row. The view's fence took the value out of the message, but not the fact of the error.

**Fix.** [The row goes on in doubt](../deferred-errors.md), and a later condition or join drops it without a trace.
A row on which a view's condition fails, and which nothing drops, now reaches the reader's steps before its error is raised. So its own error, without the value, takes the place of any that they give,
and no function with effects, such as `set_config`, is run for it.

**Left.** Such a row is still an error, since the view does not say whether it is hidden.

**Tests.** `access/view_error_tells_hidden_row`, and `access/doubtful_row_stays_hidden` for the reader's steps.
