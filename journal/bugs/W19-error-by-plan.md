# W19: a join gave rows in one plan and an error in another

**Found by** the `known` tester and the `past` tester, both models.

**How it showed.** A join on `code::int` gave a count on one projection and `22P02` on another, for a row that nothing matched. A join
with `LIMIT 1` gave a row, and `22P02` once two indexes had reordered it.

**Cause.** A hash table computed its key for every row, and a lookup only for those that it met. And a reordered join tested all its rows
before the sort that restores their order, where another plan stopped at the limit.

**Fix.** A key that can fail is now tried early and tested for real on finished rows, like any such condition. It still serves a hash table
or a lookup: a row whose key fails is a candidate for every row of the other side, and the other conditions decide. The real tests follow the sort.

Running a failed statement again under one fixed plan was weighed. It cannot work once rows have been sent.

**Tests.** `a_key_or_a_condition_that_fails_for_some_rows_has_one_outcome_in_every_plan` in `query/tests/query/same_rows.rs`, under false
estimates, and the scripts `answer_or_error_by_replica` and `answer_changes_with_index`.

**Cost.** A computed key is evaluated up to three times for each match, and each row whose key fails costs a pass over the other side.

**Left.** An expression that fails inside a subquery or in an outer join's `ON` can still be reached by one plan and not
by another. docs/sql.md says so. [A constant that fails](W19-constant-error-by-index.md) was mended later.
