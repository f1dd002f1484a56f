# S79: an index's build outlived its role's `REVOKE`

**Found by** the `clients3` tester, a model. 0.5.0 has it too.

**How it showed.** After `REVOKE` had returned, the role wrote dozens more entries and put its key in force, or got `23505` for a later write.

**Cause.** Only the statement's own entry checked the role. The build's batches did not know it.

**Fix.** Each batch, and the entry that ends the build, checks that the role still owns the table and may use its schema. A repeat's do too.

**What it broke.** The `sqlfix3` tester, a model, made an index and gave its table away in one transaction, which stopped the build. The check now applies only if the role had the table at its commit: `schema/own_handover_stops_index_build`.

**Cost.** Such a build stays unfinished, with `40003`, until an owner runs it again or drops it.

**Test.** `access/index_build_outlives_revoke`.
