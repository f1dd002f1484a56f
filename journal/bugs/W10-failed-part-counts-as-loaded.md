# W10: a part that failed at its commit counted as loaded

**Found by** the `user` tester, a model.

**How it showed.** A deferred foreign key stopped a load. With the parent added, the next run exited with 0 and lacked that part's rows.

**Cause.** The error was recorded under the part's request id. The next run read only the record's first result, the digest.

**Fix.** `daybook.request_succeeded(id)` says whether a record has an error. A failed try uses its id up, and the next try takes the
same id with a number after it. The savepoint that kept errors out of the record is gone.

**Not taken.** `SET CONSTRAINTS ALL IMMEDIATE` under that savepoint. It would not tell apart the failures that 0.3.0 has stored, and it
relies on an error that is not recorded, which W23 ends.

**Cost.** One more query for each part. A failed try leaves a small record for good.

**Tests.** `the_parts_that_0_3_0_loaded_are_recognised_and_those_that_failed_are_not` in `crates/cli/tests/cluster/imports.rs`, whose ids
came from the real 0.3.0, and the script `import_counts_failed_part`.
