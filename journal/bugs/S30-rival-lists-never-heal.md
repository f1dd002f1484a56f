# S30: a replica with a rival list of members fed a revoked projection

**Found by** the `operator4` tester, a model.

**How it showed.** One copy of the operator's folder revoked proj2 on log3 alone, and another revoked proj3 on the other two. log3 went on feeding proj3. Every `member` command then failed, whichever list was copied, and `status` said nothing.

**Cause.** A node ignored the whole of a list that it could not adopt. Every change needed all running nodes to take the operator's list, and nothing could make one that both sides would take.

**Fix.** A node refuses every key that any signed list from a peer revokes, and passes such rival lists on. They are kept only in memory: a command that succeeded has saved its list on a majority, so every quorum has a replica that sends it again. Each `member` change first signs the join of the rivals, and `member join` does that alone. `status` names rival lists.

**Tests.** `a_rivals_revocations_count_until_the_lists_are_joined` in `crates/cluster/tests/network.rs`, `rival_lists_of_members_are_named` in `crates/node`, and `access/rival_lists_never_heal`.

**Cost.** A revocation by a command that failed now spreads from any node that took it, as it would have with no rival. If the two lists each replaced another log replica, writes may stop until `member join`.

**What is left.** A restart forgot the rival, [which has its own fix](S30-restart-forgets-revocation.md). Two joins that each kept a different key for one log replica revoke both, and cannot be joined again.
