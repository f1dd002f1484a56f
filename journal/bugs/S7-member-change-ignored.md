# `member remove` reports a revocation that no node made

**Found by** the `known` and `leads` testers, models (known-4, leads-8).

**How it showed.** It exited with 0 and said that the key was revoked, when another operator's list had the same generation, or when no node answered.

**Cause.** Nodes answered success to a list that they dropped, and the command succeeded whoever heard it.

**Fix.** A node refuses a rival list, and one that brings back a revoked key, before it gives anything up for it. The command first sends the
list that it has, which finds a rival early. It fails on any such refusal, and unless a majority of the log replicas saved a revocation. Run again,
it sends the saved list. A later list that merely lacks a rival's addition is taken, or split nodes could never agree again.

**Test.** `access/member_change_ignored`, `access/remove_tells_nobody`, `crates/cluster/tests/network.rs` and
`crates/cli/tests/cluster/revocations.rs`.

**Cost.** `remove` and `replace` exit with 1 while the log is down.
