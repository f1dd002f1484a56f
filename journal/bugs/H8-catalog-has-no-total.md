# H8: a role with CREATE could make a catalog that no projection can load

**Found by** the `stress` tester, a model (stress-13).

**How it showed.** After 2,000 views of 1 MiB, a projection's first login loaded 2.2 GB. The other limits allowed hundreds of times that.

**Cause.** Each definition had a limit, and their sum had none.

**Fix.** A catalog knows the sizes of its records (`catalog/src/size.rs`). A statement may not grow it past 512 MiB, nor what one ordinary role owns past half of that (`write/src/ddl/room.rs`).
Loading is never refused, nor is a statement that drops, revokes, truncates, or alters and adds at most 64 bytes. The first 512 bytes of a relation's grants are free, since a dropped table keeps its owner for good.

**Tests.** `the_catalog_has_a_total_and_one_that_is_past_it_can_be_made_smaller` in `crates/session/tests/session/holdings.rs`, and the script `catalog_has_no_total`.

**Cost.** Above half of the limit, each such statement of an ordinary role adds up the records.

**What is left.** The limit does not follow the memory settings, since all projections must agree on it. Dropped tables' owners are bounded only by [the ids](H8-one-role-takes-all-ids.md).
