# W125: operators after `OPERATOR(=)` or `LIKE ANY` were grouped wrongly

**Found by** the `answers` tester, a model.

**How it showed.** `'ab' OPERATOR(pg_catalog.=) 'a' || 'b'` was true. PostgreSQL compares first, and gives `falseb`.

**Cause.** The parser takes all that follows for the right side. Chains are regrouped as they are bound, but comparisons are no part of one.

**Fix.** New statements of both forms get `0A000`, with the advice to add brackets. Regrouping would have changed what stored views mean.

**Cost.** Those forms need brackets.

**Tests.** `queries/named_comparison_regrouped`.
