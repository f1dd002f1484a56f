# Two old seeds missed the catch-up bound

Both were replayed on the commits that they failed on, and failed there again. A third seed's number was not kept, so it cannot be traced.

## Seed 126354432608765, at `bae3e42`

**Cause.** It is [R61](R61-resumed-voter-blocks-election.md). Just after healing, two replicas measured an exchange at 0.95 and 1.05 s, and voted.
Having granted a pre-vote, each ignored the new leader's appends for that long, so the leader resigned after 0.27 s. Having voted, each then refused every pre-vote until its exchange was over.
No replica was confirmed yet, so no election could do without them.

**Shown by** putting R61's rule alone into that commit. The seed then passes, and the log commits 0.32 s after healing.

**What is left.** `shuns_until` in `crates/log/src/raft/mod.rs` is still fixed by the measure of that moment, so the first leader still resigns. It cost 0.3 s here.

## Seed 800375, at `7cad225`

**Cause.** A projection was copying a peer, which was removed 0.15 s before healing. Pieces that the network had delayed kept arriving for 0.94 s after healing, never 300 ms apart.
So the copy did not count as stalled, and the replay began only at 1.29 s. The bound was 1.298 s.

**Fix.** A projection drops a copy as soon as its donor leaves the members. The scenario is `donor-removed`. The old seed was not run with this fix.

**What is left.** A donor that is killed, with its last pieces delayed in the same way, would cost as much. The simulator's first deadline waits for delayed messages, but the one that starts at the first commit does not. The check is unchanged.
