# H60: full log disks are never trimmed once their leader is lost

**Found by** the `core3` tester, a model. 0.5.0 has it too. **It is open,** and no fix has been tried.

**How it shows.** An archive's outage fills two of three disks, and the leader dies. When the archive returns, nothing is uploaded, trimmed or served.

**Cause,** by reading. The new leader cannot commit, so it gives no fresh commit point, and a projection that is out of touch uploads nothing.

**Weighed.** Such a projection could upload what it has applied. But it may have missed `archive stop`, or its own removal, so that needs a rule for who may still write there.

**Test.** `recovery/lost_leader_stops_trimming`, which is expected to fail.
