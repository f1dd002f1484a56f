# W247: a table that was renamed and dropped in one transaction was in no event under its name

**Found by** a tester, a model, before any release had the events.

**How it showed.** After `BEGIN; ALTER TABLE rx RENAME TO scratch; DROP TABLE scratch; COMMIT`, the only event was `drop table scratch`. A read of `rx` whose batch committed afterwards also named `scratch`.
No position ever had that table, so its owner could hide both from a rule that watches `rx`.

**Cause.** Events compare the catalogs on both sides of an entry. A dropped object has no definition on the later side, so the rename was never compared. The catalog keeps only its last name.

**Fix.** A drop first compares the old names with the last ones, and gives an `alter` if they differ. Naming the drop by the old name would not have explained the later reads.

**Test.** `read_log/event_names_table_that_never_was`.
