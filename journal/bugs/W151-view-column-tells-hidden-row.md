# W151: `YD002` from a view's column told who has a hidden row

**Found by** the `views6` tester, a model.

**How it showed.** A column that is 0 for every patient was refused only for those with a row in a table that the reader may not read.

**Cause.** A column's subquery was checked on the whole view only if a check read the subquery's own rows. But those rows also decide whether a check of the outer row's value, or of a constant span, is reached.

**Fix.** It is checked on the whole view too if it asks anything of a history and reads more than one table (`own_rows_decide`).

**Test.** The script `view_column_tells_hidden_row`.

**Cost.** One old row refuses such a column for all rows, to a role that may not read the tables.
