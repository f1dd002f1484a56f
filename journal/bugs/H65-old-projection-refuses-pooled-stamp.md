# H65: during the upgrade, PgBouncer threw out clients that had used a request id

**Found by** the `operator4` tester, a model. [The stamp of labels](../pooled-labels.md) caused it, so no release has it.

**How it showed.** A pooler had connections to an upgraded projection and to one of 0.5.0. After a write under an id, a client's next statement got `08P01` on the old one, in 10 of 20 tries.

**Cause.** The pooler sets a client's stamp on its next connection, and 0.5.0 refuses any but the blank one. Marks waited for cluster version 7, and stamps did not.

**Fix.** Before that version, a stamp has no hash, and spells the state of each label as a count of spaces. 0.5.0 takes that for the plain value.

**What failed.** The first fix reported the blank stamp for all. The `sqlfix4` tester, a model, showed that one client's `25P01` then blocked every other's writes on that connection. The second had one vague stamp for any labels, so a client whose person was dropped wrote on without it.

**Cost.** Until the version has risen, two pooled clients that both use a plain `SET` can still get each other's label, as in 0.5.0.

**Tests.** `old_projection_refuses_pooled_stamp`, `refused_label_blocks_pool_in_upgrade` and `person_changes_owner_at_rise`, in `upgrades/`.
