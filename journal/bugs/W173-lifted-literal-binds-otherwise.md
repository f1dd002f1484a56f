# W173: a lifted literal changed its type, or split equal windows

**Found by** the `shortcuts` tester, a model.

**How it showed.** `SET valid = '2026-03-01 18:00' BETWEEN issued AND expires` stored the opposite of what `SELECT` gave. And `CREATE INDEX` changed a past query's running totals.

**Cause.** The token before a literal decided whether it became a parameter, and a short list of exceptions was checked on the tree. A parameter keeps the type of its first use, and two parameters are never equal.

**Fix.** The tree must show that each one is safe. A quoted literal must be a whole value of `VALUES` or `SET`, an operand of one operator or cast, or an item of `IN`. No literal may be anywhere in a key of a sort,
a grouping or a window. Otherwise the statement is planned as it was written. `-02147483648` also keeps its type now.

The lexer's guess stays as it was, since the oldest records of requests hash the text that it gives.

**Cost.** Those statements are parsed and planned for each new set of literals.

**Tests.** `queries/lifted_literal_takes_first_type` and `queries/index_splits_equal_windows`. `everyday_writes_and_lookups_share_their_plans` holds the benchmark's kinds of statement to their path.
