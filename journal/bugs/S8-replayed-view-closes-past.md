# S8: writing a view again closed its past

**Found by** the `past2` tester, a model.

**How it showed.** After a source gained a column whose name another had, the same `CREATE OR REPLACE VIEW` gave readers `42501` at earlier positions.

**Cause.** The first fix of S8 compared every name of every source, used or not, and the lists of sources.

**Fix.** A name counts only if the text has it. A qualified one may gain a namesake in another source. A bare one may not, since the new column
could take it over in a subquery. A table that only one definition records, as a system function's argument, does not count.

**Tests.** `session/tests/stories/view_secrets.txt`, and the script `replayed_view_closes_past`.

**Cost.** A bare name that gains a namesake, or any under `NATURAL`, still closes the past, even if its meaning stayed.
