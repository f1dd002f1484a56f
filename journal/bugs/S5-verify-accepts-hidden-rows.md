# `verify` passes a projection whose scans leave out rows

**Found by** the `access` tester, a model (access-5).

**How it showed.** With one false note of a gap in its manifest, a projection counted 0 rows of 90. `verify` said ok, and the comparison `agreed`.

**Cause.** Both read history, which heeds almost none of the hints that let other reads skip data.

**Fix.** The store checks its own hints against its own versions, as part of the scrub, so `verify` and a running projection both do
(`store/src/audit.rs`). That covers notes of gaps, the order and spans of runs, each table's ranges of keys and positions, both levels of its index,
its marks of deleted keys, its filter with its stems, and the flags by which a block is searched. A false one is damage, and the projection rebuilds.
Comparing more kinds of read with a peer would have covered only the reads that were tried.

**Test.** `evidence/verify_accepts_hidden_rows`. `crates/store/src/table/audit/tests.rs` forges each hint under good checksums.

**Cost.** Each table is read once more for each start of the process, at the scrub's pace. Until the scrub reaches a false hint, it is
heeded. Notes of gaps come first.
