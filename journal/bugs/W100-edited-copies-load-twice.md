# W100: edited copies of a loaded file were loaded beside it

**Found by** the `operator4` tester, a model. W58 had left the copy that is edited at both ends.

**How it showed.** Rows were there twice, with exit 0, after an edit at both ends, an edit with the columns moved, or a second row added to a file of one.

**Cause.** Each mark of a file was an exact digest of some part of it, and so knew one kind of edit.

**Fix.** A load notes the 64 least hashes of its rows' values, with how often each occurs (`import/sample.rs`), in a list for its table (`import/overlap.rs`).
A new file is refused if over half of its rows, or of an earlier file's, are in both. Order, spelling and the width of a type do not count. A stopped load is also
compared by its first part, since all the rest may have been corrected. The counts keep apart files whose rows all come from a short list.
A dump notes a sample of its lines too, which holds back an edited dump of data alone.
The pairs of W58 stay: 0.4.0 stored them, and they catch a file that overlaps the end of another.

**Not taken.** Notes under the least hashes, to be looked up. That takes eight entries a load to miss seldom, and still misses a file that has grown tenfold.
A first version judged a small file by the one or two of its rows within a large file's sample, which would refuse at random. It now takes 16.

**What is left.** See [W111](W111-much-edited-file-loads-twice.md), which lowered the half to a third.

**Cost.** One more entry with no rows for each load, and up to 100 notes read. A new file that is mostly an old one's rows needs `--again`, and one near half may.

**Tests.** `crates/cli/tests/cluster/import_copies.rs`. The check of every order in `imports.rs` no longer leaves out a file with both ends changed, or a dump whose first row is edited after a whole load.
The scripts `edited_at_both_ends` and `edited_copies_load_twice`.
