# A leader that is cut from the projections alone

**Problem.** Writes stopped for about 2.1 s. A projection complained only once its connection had been given up (1.2 to 1.8 s), and the leader then waited 550 ms.
The connection was the evidence because an unanswered ask proves little: it may wait behind the projection's own large proposal, or at a leader that cannot commit yet.

**Options.**

| Option | Why not |
|---|---|
| Give connections up sooner | Each false alarm would cost a handshake and the link's proposals, and the simulator has no connections |
| Let the transport acknowledge the parts of a long message | A TLS record takes 0.3 s on a slow link, so there would still be gaps |
| Let the leader decide alone, when asks stop | It could not tell a cut from projections that have stopped, nor see that its answers are lost |
| A poll after a short silence (built) | |

A poll is answered at once by any replica, so it needs no new message, and 0.4.0's replicas understand all of it. The old rule stays for the cases that a poll cannot judge.
A silence that cost a leader its place doubles the next wait, so false alarms die out.

**Measured.** In the simulator, no write of `leader-cut-from-projections` waits 300 ms, on 100 seeds. On real processes, with a debug build on a busy machine,
the write of `availability/cut_leader_gives_way` took 0.23 s, and 1.57 s on 0.4.0 (one run each).

**A wrong guess.** A long message was ignored if a poll was out, since it cannot delay that one. But it delays the next. One seed in 100 of `leader-mute-to-projections` showed a needless election.

**Cost.** While commits take over 30 ms, a projection with writes waiting polls up to 25 times a second. A cluster with one projection changes its leader if that one link stalls for a quarter of a second.
