# W58: 0.3.0's `import` repeated the parts of a dump

**Found by** the `imports` tester, a model.

**How it showed.** After this release had loaded a dump, the old command loaded all parts but the first again. W10's fix brought this in.

**Cause.** The first part kept its name and receipt, and the later ones had new names.

**Fix.** A receipt under the new names ends in `chained`, which 0.3.0 refuses. A load that 0.3.0 began keeps the old names and receipts to its end, so either release finds all of it.

**Cost.** None. Each part needs one query fewer.

**Tests.** `a_dump_that_this_release_began_has_a_receipt_that_0_3_0_refuses` and the end of
`the_parts_that_0_3_0_loaded_are_recognised_and_those_that_failed_are_not`, in `crates/cli/tests/cluster/imports.rs`.
