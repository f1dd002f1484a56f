# S30: a restart forgot a rival list's revocation

**Found by** the `disks2` tester, a model.

**How it showed.** log3 knew of proj3's removal only from a rival list. It restarted while the other log replicas were down, and fed proj3 records from after the removal.

**Cause.** `Membership` kept rival lists only in memory. So it did its own list if saving failed, and only the next `member` command tried again.

**Fix.** Each revocation that `cluster.toml` lacks is a file beside it, named for the key's hash. The name alone refuses the key. The contents are the signed list, which the node takes up again at its start.
Whatever could not be saved is tried again every two seconds.

**Not taken.** One file of all rival lists. Nodes that share a folder would overwrite each other's, a full disk would take none of it, and damage would leave a choice between forgetting and not starting.

**What is left.** A disk that takes not even an empty file, and a restart before it does. If only the name survives, the key is refused, but `status` names no rival until a peer sends the list again.
Two joins that revoked both keys of one log replica now outlive a restart too.

**Cost.** A new kind of file, which older releases pass over. None is ever removed. A node must be able to list the folder of its `cluster.toml`.

**Tests.** `crates/cluster/tests/revocations.rs`, and `access/restart_forgets_revocation`.
