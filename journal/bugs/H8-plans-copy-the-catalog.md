# H8: each cached plan of a write kept a copy of all roles and grants

**Found by** the `stress` tester, a model (stress-12).

**How it showed.** With 10,000 roles, each `CREATE TABLE` and `INSERT` kept another 1 MiB.

**Cause.** A write's plan holds its catalog, and each version of the catalog had its own maps of roles and grants.

**Fix.** Those maps are persistent, as the relations' was, so versions share them. An old version can still hold definitions that have since been dropped. So a cached catalog or plan is evicted once 128 MiB of records have been decoded after it.

**Tests.** `little_outlives_a_statement` in `crates/session/tests/memory`, and the script `sessions_pass_memory_limit`. The eviction of old catalogs has no test of its own.

**Cost.** None was measured.
