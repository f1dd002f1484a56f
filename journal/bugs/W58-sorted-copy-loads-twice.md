# W58: a file that was sorted anew was loaded again

**Found by** the fixer of W58, a model.

**How it showed.** Six rows became twelve, with exit 0.

**Cause.** Each name of a file depended on the order of its rows.

**Fix.** A load also notes the sum of its rows' hashes, and a file with the same sum is refused as an edited copy is. The first fix hashed the fields in the file's order, and the `tools2` tester, a model, moved the columns. Each field now goes by its column's name.

**What is left.** A copy that is both sorted and edited, or edited at both ends, is a new file, as the manual says. No test of likeness tells it from the next day's file with some of the same rows.

**Cost.** One more entry with no rows for each file.

**Tests.** The scripts `resorted_file_loads_twice` and `moved_columns_load_twice`.
