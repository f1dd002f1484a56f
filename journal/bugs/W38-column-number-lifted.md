# W38: a column's number in ORDER BY became a parameter

## Found by

The `answers` tester, a model (answers-2).

## How it showed

`DELETE ... WHERE (id, due) IN ((SELECT ...) UNION ALL (SELECT ...) ORDER BY 2, 1 LIMIT 1)` deleted another row than the same `SELECT` showed.

## Cause

Literals are lifted by looking at tokens. The bracket after `IN` counted as a list of values, so the `1` became a parameter, which is a constant sort key. `IN (VALUES ... ORDER BY 2, 1)` and a column named `values` misled it in the same way.

## Fix

The tree decides. If the lifted statement has a parameter as a whole key of `ORDER BY`, `GROUP BY` or `DISTINCT ON`, the original is used.

## Tests

`crates/session/tests/session/lifting.rs`.

## Cost

One more walk of each newly parsed tree. Such statements share no plan.

## Other ways, and what is left

Teaching the token scan about `BY` would have missed a column named `values`. The scan is unchanged, since records of version 1 are recognised through it.
