# W249: a clean stop freed an advisory lock while its client still wrote

A tester, a model, found it before any release had advisory locks.

**What happened.** Active Record holds its lock on one connection and migrates on another. A projection that is stopping ends idle connections, and lets open transactions finish. So does the expiry of a token.
The idle holder was ended, its lock was freed as abandoned, and a rival had committed 25 ms later. The first client's `COMMIT` then succeeded too.

**Why it was missed.** The fence for a client's other connections ran only on a takeover, which follows a lapsed lease. An ended session was taken to have given its locks up, which is true only if the client ended it.

**The fix.** When the server sends a holder away, it ends the client's other connections as a takeover does. Ending them is not enough, since one may have a write on its way to the leader.
So the entry that frees or takes that lock also counts as a change of schema, which refuses such a write.

Keeping the holder until the others had gone was the other way. It would let an expired token's session live on, and delay every stop.
`pg_terminate_backend` of a holder ends no other connection, as in PostgreSQL.

**The test** is `transactions/stop_frees_advisory_lock_unfenced`. No test has a write on its way at that moment, and the simulator does not send clients away.
