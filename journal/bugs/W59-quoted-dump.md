# W59: a dump with every name quoted failed after loading

**Found by** the `imports` tester, a model.

**How it showed.** A dump of `--quote-all-identifiers` loaded, exited with 1, and then advised `--again`. W10's fix brought this in.

**Cause.** Only a bare `public.` was taken off a table's name.

**Fix.** `"public".` is too. A dump of data alone is refused before its first part if one of its tables is not found.

**Cost.** None.

**Tests.** `a_dump_with_every_name_quoted_loads_and_resumes` in `crates/cli/tests/cluster/imports.rs`.
