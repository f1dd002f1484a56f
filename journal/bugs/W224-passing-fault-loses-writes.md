# W224: a passing error and one empty disk lost acknowledged writes

**Found by** the `diskfix2` tester, a model.

**How it showed.** Of three log replicas, one was behind, one had a new disk, and the third got `EIO` for its open segment for 12 s. The short log was elected, and 50 acknowledged rows were gone. No release had this.

**Cause.** A fix of [H42](H42-unusable-files.md) set an unopenable file aside once any majority had run for 5 s. Empty and old replicas counted, so it gave up the only copy, and then completed the election. Its fixer had argued that only a minority is ever old or damaged, which a fault that passes does not breach.

**Fix.** That part is undone, with its test. Leaving out empty peers would not do, since an old disk looks like any other after a reboot.

**Cost.** After a reboot, one unopenable file again keeps the cluster down until it is mended or moved.

**Test.** `recovery/passing_fault_loses_writes`.

`recovery/passing_faults_in_turn_lose_writes` showed it on five replicas, with no disk lost.
