# W101: an import loads rows twice after an edit and a migration

**Found by** the `third3` tester, a model.

**How it showed.** A load stopped at a bad row. The table was replaced by a copy with one column retyped, and the row was corrected. The next run exited with 0, and left 130 rows of 100.

**Cause.** `import/overlap.rs` needs identical bytes, and the samples change with the type.

**Fix.** The tester's proposal, made wider: a stopped load holds back every file that does not continue it ([W111](W111-much-edited-file-loads-twice.md)), in its own table
or in one that took the name. The sample of [W109](W109-dump-rows-load-twice.md) also outlasts most changes of type, such as `date` to `timestamp`.

**Cost.** See W111.

**Tests.** The script `edited_file_after_migration`.
