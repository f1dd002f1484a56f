# W46: `--skip-lines` loaded the rest of a row as a row

**Found by** the `tools` tester, a model.

**How it showed.** With line 3 skipped, as the error advised, the second line of its quoted address became a patient.

**Cause.** Errors name the line at which a record starts, and the option skipped one physical line.

**Fix.** A well-formed record is skipped whole, and refused unless all of its lines are named, or none. Skipping it unasked would lose rows
where a stray quote happens to close some lines later. A line that starts no well-formed record is still skipped alone.

**Cost.** None.

**Tests.** `a_row_of_several_lines_is_skipped_whole_or_not_at_all` in `crates/files/src/import/tests.rs`.
