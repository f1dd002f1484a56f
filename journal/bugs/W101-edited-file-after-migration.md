# W101: an import loads rows twice after an edit and a migration (open)

**Found by** the `third3` tester, a model.

**How it showed.** A load stopped at a bad row. The table was replaced by a copy with one column retyped, and the row was corrected. The next run exited with 0, and left 130 rows of 100.

**Cause.** `import/overlap.rs` needs identical bytes, and the samples change with the type.

**Left.** No fix was tried. The tester proposes to refuse whenever an unfinished load went into an earlier table of that name.

**Tests.** The script `edited_file_after_migration` shows it.
