# S77: a view's reader could read a hidden row through an error

**Found by** the `planfix3` tester, a model.

**How it showed.** `chr(ssn) > (SELECT '')` in a join with the view quoted another ward's value. So did a cast, once the statement had used up its tries. No release had this.

**Cause.** The fix of W188 let a condition that can fail beneath a view's fence, trusting that its error would be dropped with the hidden row. Some errors are raised at once.

**Fix.** No such condition goes beneath the fence, as before. Mending the list of errors that wait would have left the fence resting on that list.

**Cost.** A join cannot look a view's rows up by a condition that can fail.

**Test.** `access/size_error_quotes_hidden_row` and `spent_tries_quote_hidden_row`.
