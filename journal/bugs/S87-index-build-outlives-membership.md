# S87: under `SET ROLE`, an index's build outlived the membership

**Found by** the `clients4` tester, a model. 0.5.0 has it too.

**How it showed.** After `REVOKE owners FROM app` had returned, `app` wrote 389 more entries, and its key came into force.

**Cause.** [S79](S79-index-build-outlives-revoke.md)'s fix checked the role that was taken, and not whether the login could still take it.

**Fix.** A build carries both, and checks both in each batch. It costs nothing that was measured.

The same tester saw a build write a few entries after `NOLOGIN` had returned, until the projection's sweep ended the session. The same check now covers that.

**Tests.** The second round of `access/index_build_outlives_revoke`, and `access/index_build_outlives_nologin`.
