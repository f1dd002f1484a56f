# A removed projection's files read today's rows as the administrator

**Found by** the `access` tester, a model (access-2).

**How it showed.** After `member remove`, a pass made from that machine's cluster key and its copy of the administrator's sealed
verifier was posted to `/api/cosign`, with no certificate and no login. The answer had a row written after the removal.

**Cause.** The route trusted the pass alone. Every projection can make any role's pass, and removal changes neither the cluster key
nor the verifiers.

**Fix.** The route is gone. A projection asks for a signature over the members' handshake, on a lane of its own
(`node/src/cosign.rs`). The asker must be a projection, and its key is checked against today's list again once its request has arrived,
and once more before the answer leaves. So a connection opened before the removal is worth nothing. No other path takes a pass from the
network. Signing passes with the issuer's key was the other way, but needs a second check of membership beside the handshake's.

**Test.** `tests/regressions/scripts/access/removed_member_reads_as_admin.py`, and `crates/cli/tests/cluster/cosigning.rs`.

**Cost.** A change of protocol. The old files still hold the verifiers of that time, against which a weak password can be guessed.
