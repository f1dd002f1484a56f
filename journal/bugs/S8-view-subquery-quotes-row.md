# S8: a subquery in a view's select list quoted a hidden row

**Found by** the `guard2` tester, a model.

**How it showed.** A cast in the subquery's condition failed, and told the view's reader the value.

**Cause.** Errors lost their values only beneath a fence, and a view's columns are computed above it.

**Fix.** A subquery knows that a stored view's text has it. Its errors about values then keep their code and lose their text.

**Test.** The script `view_subquery_quotes_row`.

**Cost.** The owner, too, must run the view's query on its tables to see the value.
