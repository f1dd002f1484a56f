# W58: a dump that 0.3.0 began loaded a changed part again

**Found by** the `imports` tester, a model.

**How it showed.** With the first line of a loaded part changed, that part was loaded again, with exit 0.

**Cause.** 0.3.0 named a part by its own first line, so a changed one looks like one never sent.

**Fix.** Before it adds to such a load, `import` looks for rows written after the last part that it recognised, in the tables that are left.
With none, nothing can be repeated. Otherwise it stops.

**Not taken.** Trusting a failed try under the next part's name. A corrected copy may have been loaded after it.

**Cost.** Such a load cannot go on after other writes to those tables, or as a role that cannot read them. So the test of 0.3.0's parts keeps its missing parent in another table, and resumes the dump first.

**Tests.** `a_dump_that_0_3_0_began_is_refused_if_a_later_part_may_be_loaded` in `crates/cli/tests/cluster/imports.rs`.
