# After the upgrade from 0.2.0, a view of a system relation had values under the wrong names

**Found by** the `operator` tester, a model (operator-2).

**How it showed.** A view with `r.*` over `daybook.reads` gave NULL for the column after it.

**Cause.** 0.3.0 added `person` to `daybook.reads` and reordered `pg_constraint`. A view's `*` is expanded at each read, and only tables' columns are pinned.

**Fix.** A view that 0.2.0 or earlier stored, known by its empty zone, sees those two as they were (`bind/early.rs`). Describing `SELECT *` of each
system relation on the four releases showed no other change of names or order.

**Test.** `a_view_of_a_system_relation_keeps_its_columns` in `crates/cli/tests/cluster/first_release.rs`.

**Cost.** New views do not pin system relations' columns either, so a release that changes one must add to that file.
