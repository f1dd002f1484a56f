# S8: an error quoted a hidden row, through a view that only groups or limits

**Found by** the fixer of S8, a model, from reading the code.

**How it showed.** A reader of `SELECT avg(result::numeric) FROM labs` alone got `22P02` with one patient's result. Nine of the script's thirteen views did that.

**Cause.** Errors lost their values only beneath a fence, and only a join or a condition had one.

**Fix.** A group, a limit, `DISTINCT ON` and a recursion in a view each get a fence. It holds no condition back, so plans do not change.

**Test.** The script `merging_view_quotes_row`.

**Cost.** The owner, too, must run the view's query on its tables to see the value.

**Left.** That the error happens still tells that some row fails the view's own expression. A column that the view computes for a row that it shows can quote what it is computed from, as in PostgreSQL.
