# W140: a reformatted dump loaded twice

**Found by** the `imports6` tester, a model.

**How it showed.** A dump with `VALUES` at the start of a line was loaded, and then a copy without its first row, with exit 0. W109's fix caused it.

**Cause.** `import/dump/fields.rs` looked for exactly `" VALUES"`. It found no rows, so the sample was empty.

**Fix.** The word is found in any letter case and spacing, outside quotes and brackets. An `INSERT` with no `VALUES` is sampled by its text.

**Tests.** `columns_and_rows_are_found_in_any_layout` in that file, and the script `wrapped_inserts_load_twice`.
