# H65: during the upgrade, PgBouncer threw out clients that had used a request id

**Found by** the `operator4` tester, a model. [The stamp of labels](../pooled-labels.md) caused it, so no release has it.

**How it showed.** A pooler had connections to an upgraded projection and to one of 0.5.0. After a write under an id, a client's next statement got `08P01` on the old one, in 10 of 20 tries.

**Cause.** The pooler sets a client's stamp on its next connection, and 0.5.0 refuses any but the blank one. Marks waited for cluster version 7, and stamps did not.

**Fix.** Before that version every session reports the blank stamp, and a client that comes with it leaves the labels alone.

**Cost.** Until the version has risen, a plain `SET` behind a pooler can still label another client's work, as in 0.5.0.

**Test.** `upgrades/old_projection_refuses_pooled_stamp`.
