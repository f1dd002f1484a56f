# H60: full log disks are never trimmed once their leader is lost

**Found by** the `core3` tester, a model. 0.5.0 has it too.

**How it shows.** An archive's outage fills two of three disks, and the leader dies. When the archive returns, nothing is uploaded, trimmed or served.

**Cause.** The new leader cannot commit, so it gives no fresh commit point, and a projection that is out of touch uploads nothing.

**Fix.** A projection that has been out of touch, and has applied nothing, for 5 s uploads what it has applied. It must know of no later commit, and a replica must answer it. That holds after a restart too.

**Why that is safe.** The entries are committed. It may have missed `archive stop` or a new key, but it writes only entries from before those, where the settings of their time send them. A removed projection gets no answer from the log. Snapshots, mending and deleting still need a fresh commit point, and so does the verdict that an archive is ahead.

**Test.** `recovery/lost_leader_stops_trimming`.
