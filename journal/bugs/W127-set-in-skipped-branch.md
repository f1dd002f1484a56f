# W127: a set-returning function in `CASE` or `COALESCE` multiplied rows

**Found by** the `answers` tester, a model.

**How it showed.** `coalesce(7, generate_series(1, 2))` gave two rows.

**Cause.** Sets are expanded before the expression that holds them, whichever branch it takes.

**Fix.** New statements get `0A000`, as in PostgreSQL. Stored views keep their meaning.

**Cost.** None known.

**Tests.** `queries/set_in_skipped_branch`.
