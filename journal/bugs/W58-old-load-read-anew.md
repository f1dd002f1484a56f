# W58: a file that 0.3.0 had loaded was loaded again

**Found by** the `imports` tester, a model.

**How it showed.** After the upgrade, a file with a blank `CHAR(3)`, a float with `--decimal comma` or a `DATE[]` with `--dates` gave every row twice. W26's fix brought this in.

**Cause.** 0.3.0 named a file of one part only by its converted values, and those had changed.

**Fix.** `import/former.rs` also computes the digest as 0.3.0 read such columns. If 0.3.0 stored that name, the file is refused, unless its table is empty.

**What is left.** 0.3.0 stored nothing of the bytes. So a file that it loaded as one part is a new file under options that give other values, also
where this release asks for the option. The changelog says so.

**Cost.** One more pass over a file of one part that has such a column.

**Tests.** `a_file_that_0_3_0_read_otherwise_is_not_loaded_again` in `crates/cli/tests/cluster/imports.rs`, whose id came from the real 0.3.0.
