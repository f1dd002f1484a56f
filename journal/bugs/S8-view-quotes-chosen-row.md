# S8: a view's reader chose the hidden row that an error quoted

**Found by** the `past2` tester, a model.

**How it showed.** `WHERE id = 10` changed a view's join order, so that a cast in an outer join's `ON` met that hidden row and quoted it.

**Cause.** Where a view needs its own expression to find its rows, some plan will try it on a hidden one.

**Fix.** An error about a value that comes from beneath a view's fence keeps its code and loses its text. That holds for every plan, and for a group
or a window that the view joins. Holding the reader's conditions back was weighed: a lookup by key would read the whole view.

**Tests.** The scripts `view_quotes_chosen_row` and `grouped_view_quotes_hidden_row`.

**Cost.** The owner, too, must run the view's query on its tables to see the value.

**Left.** That the error happens still tells that some hidden row fails the view's own expression.
