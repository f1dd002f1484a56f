# W128: `~*` missed the capitals of Greek letters with an iota under them

**Found by** the `values2` tester, a model.

**How it showed.** `'ᾼ' ~* 'ᾳ'` was false.

**Cause.** The full upper case of such a letter has two letters, so it was left out. Its single capital is in title case.

**Fix.** The table of cases has those pairs too. `ß` still does not match `ẞ`, as in PostgreSQL.

**Cost.** None known.

**Tests.** `queries/title_case_not_matched`.
