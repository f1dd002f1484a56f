# W100: a grown file's rows loaded twice once their keys had been updated

**Found by** the `tools2` and `operator4` testers, models.

**How it showed.** With exit 0, in spite of a primary key.

**Cause.** A new key is a delete and an insert, so `daybook.request_rows` said `unknown`, as it does of rows that were deleted from among others.

**Fix.** It follows a row to those that were inserted by the write that deleted it, and says `replaced` if one is left. The copy is then refused.

**Not taken.** Refusing on `unknown`. The refusal itself advises deleting a file's rows and loading the corrected copy.

**Cost.** If one transaction deletes a file's rows and adds others, a corrected copy needs `--again`.

**Tests.** `rows_under_new_keys_hold_a_copy_back_and_deleted_ones_do_not` in `crates/cli/tests/cluster/import_copies.rs`, and the script `edited_copies_load_twice`.
