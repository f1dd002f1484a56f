# R29: a `FULL JOIN` kept a whole side for one drawn value

**Found by** the `forms2` tester, a model. [A fix of W29](W29-full-join-draws-twice.md) caused it.

**How it showed.** A reconciliation that was stamped with one batch id got `54000`, or an error from a column that it never read.

**Cause.** If anything in a side drew, all of that side's rows and columns were kept in one value.

**Fix.** `bind/full_join.rs` goes down through joins and computed columns, and keeps only the least parts that draw.

**Tests.** The end of `crates/write/tests/scripts/draws.test`, and the script `full_join_keeps_whole_side`.

**Left.** A side that draws for each of its own rows is still kept with all its columns, so a very large one gets `54000`.
