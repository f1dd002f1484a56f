# H26: a reload that `ROLLBACK TO` had undone still lost to the table's writers

**Found by** the `third` tester, a model. The first fix of H26 had caused it.

**How it showed.** A large insert into another table got `YD003`.

**Cause.** The transaction kept its list of replaced spaces past the savepoint, and sent each as a read.

**Fix.** A savepoint cuts that list back. Dropping all writes, as for the record of an error, empties it too.

**Test.** `an_undone_reload_leaves_no_read` in `crates/projection/src/client/transaction/put_back.rs`, and the regression `undone_reload_starves`.

**Cost.** None.
