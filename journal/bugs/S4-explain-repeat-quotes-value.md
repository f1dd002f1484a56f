# S4: after `REVOKE`, the repeat of an `EXPLAIN ANALYZE` was given an error that quoted a row

**Found by** the `last1` tester, a model.

**How it showed.** A cast to `regtype` failed with a stored value in its message. The repeat got that message after the role had lost the table.

**Cause.** The check of such errors was made only for statements whose plans are shared, which `EXPLAIN` is not.

**Fix.** It is made for every statement.

**Test.** The regression `explain_repeat_quotes_value`, which needs no timing.

**Cost.** The repeat of a failed change of the schema may add a record to the read log.
