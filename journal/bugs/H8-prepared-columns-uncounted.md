# H8: prepared statements' columns were not counted

**Found by** the `memory1` tester, a model. 0.3.0 has it too.

**How it showed.** 25,000 short queries of a table of 1,000 columns took 3 GB, and none was refused.

**Cause.** A statement keeps its description after its plan has been evicted, and only its text counted.

**Fix.** The columns count too, once for all the sessions that share them. Counting them for each would refuse large pools of connections.

**Tests.** `the_columns_of_prepared_statements_count_once` in `crates/session/tests/session/holdings.rs`, and the script `prepared_columns_uncounted`.

**What is left.** By the code, two copies are still not counted: a second description that a statement was sent after a change of schema, and the columns of a transaction's kept results. Neither was run.
