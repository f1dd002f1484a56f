# Pledges: a full replica votes as if it held an entry

A rebooted replica counts again once an entry that names it has committed. With two full disks of five, that entry reached three disks, of which only two counted. [Writes stopped](bugs/H14-reboot-beside-full-disks.md).

## The rule

Once a majority holds the last incarnation entry, the leader asks each confirmed replica that lacks it for a pledge. The replica puts the entry's term and position in its marker, and votes for no log that ranks lower, its own included. The entry commits once a quorum holds it or is pledged to it.

- **Nothing is lost.** The entry is on a majority of disks. Every later election needs the vote of a holder or a pledger, which refuse the same logs. A pledger that loses its marker is unconfirmed.
- **No election is barred.** Every quorum has a holder, whose log meets the pledge.
- Every other entry still needs a quorum that holds it.

## What failed

| Design | Result in the model |
|---|---|
| The review's: a full replica only stops heeding the retired incarnation | **It loses a commit.** The candidate does the counting, and one with an old log still counts a replaced process. The full replicas vote for it. `PledgeOnlyRetires` |
| Asking before a majority holds the entry | The entry can be lost, and the pledgers then vote for nobody. `PledgeBeforeMajority` |
| Letting a pledger stand | It loses a commit. `PledgerStands` |

## The model

It came before the code. It now takes any number of replicas, and treats states that differ only in the replicas' ids as one.

| Replicas | Bounds | Result |
|---|---|---|
| 3 | A write, an election, a doubled process and a lost disk | 3.2 million states, before that reduction. None fails |
| 5 | An election, a doubled process and a lost disk. The second leader does nothing | 21 million states in 211 s. None fails. It is an ignored test, and smaller bounds always run |
| 5 | Three elections, two lost disks, and reboots, a doubled process or a full leader | 100,000 random runs. None fails. They find all three mistakes, the last at run 35,882 |

The first random runs failed through a fault of the model, which gave two processes of one replica the same incarnation.

## The simulator

A campaign of 20,000 fresh seeds was stopped for lack of time after 17,705. It ran before the fixes of H61 and those for peers of 0.5.0. No check of safety failed. Four seeds [missed the bound on catching up](bugs/R81-disk-barely-fits-copy.md). In three, the simulator emptied a third replica of five beside one that it had paused for good, which it no longer does. Seed 13672426628715 failed with the same message as those, and passes since that change.

Seed 14200000002398 later failed the last check of the archives' seeds, that a majority of emptied disks stays blank. One of the three had been blank since before the healing, and the leader had agreed to fill it.
It kept its marker, and so rightly its incarnation, since it had lost nothing. That leader's last messages then let it fill from the two sound disks, and there was an election. No committed entry was missing.
The check was wrong: that replica cannot tell this from a filling that ended just before the other two were lost.
It now reboots the machine of a disk that is blank already, which ends the leader's agreement, and still requires that all three stay blank.

## Cost

Two messages, which go only to builds of cluster version 7. A marker with a pledge has a form that 0.5.0 takes for another's, so a replica that is rolled back then starts unconfirmed.

The rule by which full replicas gave up their confirmations was deleted at first. The `logfix3` tester, a model, showed that writes then stop during an upgrade: `upgrades/mixed_releases_never_make_way`. It is back, for peers that give no pledge, and can go once 0.5.0 is no longer a peer.
