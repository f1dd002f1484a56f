# W174: a binary argument was read as text, or by today's type

**Found by** the `record` tester, a model.

**How it showed.** Once a column was renamed, `AS OF POSITION $1 WHERE k = $2` gave key 7's row for the binary key 808464439, whose bytes are "0007".
A Parse just before its position committed did the same, and its Describe gave `YD001` for ever.

**Cause.** Parse accepts a statement that may fit only another position. It kept the planner's error as the description, and left the parameters `Unknown`, whose binary form was read as text.
If the statement did fit today, Bind took today's types for any position.

**Fix.**

- `Unknown` has no binary form.
- Bind reads bytes by the declared type, or else by the one that the client was told. With neither, it plans at the position that the other arguments name.
- A statement with no plan is prepared again by each Describe, and by Bind if its position is fixed. Its old error is never sent.
- `DECLARE` keeps the types that it told. It used to find them again at Bind, after any `ALTER`.

**A wrong guess.** The plan that runs cannot always settle the type. A client that was told nothing may encode for today's `DATE` or for the old `INTEGER`, and each has four bytes. So Bind reads both ways,
and gives `0A000` if both succeed with different values.

**Cost.** A second lookup of the plan, for an undescribed, undeclared binary argument of the past.

**Tests.** `statements/past_query_reads_binary_as_text`, `statements/early_prepare_spoils_query`, and `statements/arguments_across_schemas`, which changes the table before each message.
