# R42: A pattern with many groups became hundreds of times slower

**Found by** the `limits2` tester, a model.

**How it showed.** `t ~ '(kw1)|...|(kw1000)'` over 1,000 rows took 25 s in place of 0.03, and so met its timeout. The bound on a search's memory caused it.

**Cause.** The library's count of groups is the syntax's, even for a pattern that was compiled without them. So a search that needs none was made in steps too.

**Fix.** It counts the groups that were compiled, and finds a match's start without steps unless the text is long.

**Cost.** None.

**Tests.** `limits/many_groups_slow_match`.
