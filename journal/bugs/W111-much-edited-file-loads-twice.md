# W111: a much edited file was taken for a new one

**Found by** the `imports` fixer, a model, from what W100 had left.

**How it showed.** With exit 0, rows were there twice after half of a loaded file's rows were edited, or after a load stopped and every row was corrected.

**Cause.** Each guard asked whether the file was like an earlier one. A correction can change every row, so no measure of likeness can keep the promise for a stopped load.

**Fix.** The rule for a stopped load does not look at the file (`import/objections.rs`). While a load of a file or a dump is unfinished and the table may have its rows, any other
needs `--again`. That ends when the load finishes, its file is cut to the loaded lines, an import finds its rows gone, or a load with `--again` begins.
W10 had not taken this rule, since large files are loaded side by side. So the command watches the other load, and goes on once that has added two parts or finished.
One part would not do: it may have been on its way when its sender was killed.

After a whole load, a third of the rows in common is now enough, where the samples can show it.

**What is left.** After a whole load, a copy with two thirds or more of its rows edited is a new file. No rule can close this. Today's stock of each shelf, after yesterday's,
can be the same bytes as a corrected copy of yesterday's, and must load. Another role's stopped load is not seen, since a role sees only its own requests.
The script `copies_past_the_guard` shows these, and what W109 and W110 leave. It is expected to fail.

**Cost.** After a stopped load, the next day's file is refused until someone settles it, and that refusal takes 15 seconds. So is a file beside a load whose parts take longer than that.
A new file with between a third and a half of an earlier one's rows now needs `--again`.

**Tests.** `a_stopped_load_holds_back_any_other_until_it_is_settled` and `a_file_loads_beside_one_that_is_being_loaded` in `crates/cli/tests/cluster/import_copies.rs`, and the script `much_edited_file_loads_twice`.
