# Where the time goes, on separate machines

**The question.** At full size, and then with 30,000 connections and 2,000 auditors, what stops the cluster first: the leader's thread, the leader's link, or the projections?
And where does the time of one write, and of one lookup, go?

**Why one machine cannot answer it.** There the 17 nodes and the load share 32 cores and one disk, so the machine is full at about 160,000 a second while the leader's thread is not.
Each node waits for a core that another node holds, and loopback has no limit of bytes or packets. So that run shows what all the work costs together, and not which node would stop first.

**The smallest cluster that answers it** has five log replicas, twelve projections of 8 cores, and enough load machines that they are not the limit.
