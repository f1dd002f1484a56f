# S66: the error of a `FETCH` or a receipt quoted a record, and nobody was listed

**Found by** the `clients2` tester, a model.

**How it showed.** A query for patient 8 failed in an outer join's `ON`, and quoted a row of patient 7. Through a cursor or a receipt, `readers()` of that row was empty.

**Cause.** The read's own record is cleared by its `WHERE`, which leaves the refusal. A `FETCH`'s had no statement, and a receipt's has its query in a value.

**Fix.** An error in the later rows of a cursor or a portal is recorded with its query. A receipt's refusal that may quote a row is `possible` for every record.

**Cost.** Such a receipt is listed in vain for other tables.

**Left.** 0.5.0's record of a failed `FETCH` has no statement, like that of any bad argument, and stays unlisted.

**Test.** `read_log/fetch_error_hides_reader`.
