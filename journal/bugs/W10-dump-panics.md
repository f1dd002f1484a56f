# W10: a dump with one more index made `import` panic

**Found by** the `operator` tester, a model.

**How it showed.** "range end index 2 out of range", at every run of a new dump after a stopped one.

**Cause.** The rest of the schema was cut at the whole schema's length, after an earlier run's share had been passed.

**Fix.** The part has the statements that are left. If rows had been loaded after the old schema, it meets their receipt and is refused in words.

**Cost.** None.

**Tests.** The end of `no_text_in_a_dump_ends_the_imports_transaction` in `crates/cli/tests/cluster/imports.rs`, and the script `dump_panics_on_new_index`.
