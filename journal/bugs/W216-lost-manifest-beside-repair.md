# W216: a store that lost its manifest was erased if a file `import` or `repair` lay beside it

**Found by** a tester's lead, which the `store` fixer, a model, showed.

**How it showed.** A projection had the only copy of writes that the log had lost. With no manifest and one of those files, its tables were swept.

**Cause.** Either file was taken to explain a missing manifest. But both stay while there is one, and only a reset on a full disk removes it.

**Fix.** That reset has a file of its own, `emptied`, for just as long as it lasts. In every other case the tables are set aside.

**Cost.** A first copy that 0.5.0 left unfinished, with no manifest yet, is set aside and fetched again.

**Tests.** `the_tables_of_a_store_that_lost_its_manifest_outlast_its_refill`, and `recovery/lost_manifest_beside_repair`.
