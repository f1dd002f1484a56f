# H8: the limit on a pattern's groups broke stored checks and views

**Found by** the `memory1` tester, a model. An earlier fix of H8 caused it, and no release has it.

**How it showed.** After an upgrade, a check or a view with 40 groups of `(\S{1,100})` got `54000`, at past positions too.

**Cause.** The limit of [H8-pattern-groups](H8-pattern-groups.md) applied to every use of a pattern, and judged by the most that the library might allocate.

**Fix.** The refusal is gone. A search that needs no groups is compiled without them. One that needs them, and is past the same size, is made in steps (`pattern_steps.rs`), which keeps groups only for the paths that are alive, and now checks the statement's memory.

**Tests.** `a_pattern_with_many_groups_takes_only_what_its_search_needs` in `crates/session/tests/session/holdings.rs`, and the script `stored_pattern_refused`. The last case of `greedy.sql` is still refused, by its memory.

**Cost.** A search in steps is slower. A lazy pattern whose groups are wanted is compiled twice.

**Not taken.** Booking the library's table would still refuse a stored check on a projection with little memory, and each thread would keep that table.
