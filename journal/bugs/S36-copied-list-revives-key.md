# S36: a copied `cluster.toml` brought a revoked key back

**Found by** the `keys6` tester, a model.

**How it showed.** A spare operator's folder added projections while no node answered, and said to copy its `cluster.toml` to a node. That list lacked proj2's removal. The node took it, and fed proj2 every later entry.

**Cause.** `Membership::reload` took any higher generation. And [a revocation had its own file](S30-restart-forgets-revocation.md) only if `cluster.toml` lacked it, so a copy over a stopped node's file left no trace either.

**Fix.** Every revocation gets its file, whether its list was sent, copied or there at the start. Whenever a list replaces one that revokes more, the old one becomes a rival. So the key stays refused, and `status` advises `member join`.

**Not taken.** Refusing the copied list. A restart must go by that file anyway, and a join that had not seen its generation could not be saved over it.

**Cost.** One small file and three syncs for each revoked key, once. A node that cannot write beside its `cluster.toml` warns once.

**What is left.** A node that never heard of the revocation, or whose folder is read-only or is replaced whole while it is stopped, knows nothing until a peer tells it.

**Tests.** `a_copied_list_brings_no_key_back_however_the_revocation_came` in `crates/cluster/tests/revocations.rs`, and `access/copied_list_revives_key`.
`a_rivals_revocation_outlives_a_restart_and_damage` demanded no file for an adopted list's revocation, and now demands exactly one.
