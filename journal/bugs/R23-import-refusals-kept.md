# R23: two refusals of `import` that stay

**Found by** the `second` tester, a model. Both are open. Each way out below was weighed, and none was built, since each trades a refusal for a wrong table.

**`group_names_refused`.** `Patient,,Doctor,,` above a header has the form of a row of text with gaps, which W26 showed to be lost.
Passing over a row that leaves blank what all the rows below fill would lose such a row again. `--header-line` loads the file.

**`old_dump_cannot_finish`.** 0.3.0 left nothing that tells a row added by hand from a loaded part whose first line has since changed.
A primary key would refuse most repeats, but not a part of one row whose key was edited, and the script's last part has one row.
A copy of the dump with only the missing rows loads.
