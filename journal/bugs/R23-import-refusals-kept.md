# R23: two needless refusals of `import`

**Found by** the `second` tester, a model. The first is now a stated limit, and the second is fixed.

**`group_names_refused`.** `Patient,,Doctor,,` above a header has the form of a row of text with gaps, which W26 showed to be lost.
Passing over a row that leaves blank what all the rows below fill would lose such a row again. `Exported by,Jane,,,` is a row that the script's table accepts, as `Ann,Lee,,,` is, so only the words' meaning tells them apart. `--header-line` loads the file.

**`old_dump_cannot_finish`.** In a load that 0.3.0 began, a row added by hand looked like a loaded part whose first line has since changed.
A primary key alone would refuse most repeats, but not a part of one row whose key was edited. `daybook.log` tells them apart, since a part has an import's request id.
The load now goes on if the log has no such id after the last known part, and the table has a primary key, in case the dump's own rows were added by hand.
That costs one read of the log from there on, where the run would have been refused. A role that may not read the log is still refused.
The script tests it, and `a_dump_that_0_3_0_began_is_refused_if_a_later_part_may_be_loaded` in `crates/cli/tests/cluster/imports.rs` the refusal, with a key and without.
