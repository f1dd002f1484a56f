# R79: `status` said that a stopping projection was upgrading

**Found by** the `audit7` tester, a model.

**How it showed.** While one drained after SIGTERM, the advice was to wait for the upgrade.

**Cause.** The fix of R78 took every projection that is level and not serving for an upgrading one.

**Fix.** A node reports that it is stopping, and `status` says so.

**Cost.** None known.

**Tests.** `operations/stopping_called_upgrading`.
