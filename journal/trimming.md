# Log replicas that keep a tail

Every replica kept the whole log, so five disks grew for ever, and a new replica counted only after copying all of it. The archives already held the same entries.
[The manual](../docs/trimming.md) has the rules. This has the choices.

## How a replica learns the settings

It has no store, and the settings are a key in the log.

| Option | Verdict |
|---|---|
| Projections tell it | It could act on an old message, and would know nothing while every projection is rebuilding from it |
| The core notes them in each footer | Decodes every body on the ordering thread, and changes a released format |
| A thread searches its own committed entries | Chosen. It looks for the key's bytes, and decodes only a batch that has them. |

The search also gave the rule for leaving an archive. A replica trims only what it has searched past, and needs every archive listed there.
So a stale replica can only trim entries from before the newer settings, and the operator's command need only read the successors up to that entry.
My first plan had each replica keep a cursor for each archive and read a new one whole, and the command poll them all. That was five readings and more state, and a replica with an old disk could still have slipped through.
The price is that trimming waits while a new archive catches up.

## What a leader's floor may delete

Nothing that has committed. I first meant it to replace the follower's log. But a long absent follower may hold the last copy outside the archives, and the leader's word is no reading.
So its old files stay below the floor, ignored, until its own trimmer has read them back. That also covers a crash between the floor and the unlinking, and old files that are copied back, with no code at the start.

The floor's two files are overwritten in place. With a rename, a disk that had filled during an outage could never have been trimmed.

## The tree

A new replica would have hashed the whole archive before it could sign. Each part's header already has a signed edge of the tree, and the edge just before a tile's last entry lacks only that entry.
So any tile costs about two parts, and the archive's format did not change.

## What the simulator found

A replica served entries of another history. An archive had been swapped for a fork that agreed up to the floor, one of its parts stayed in memory, and the floor then rose past the fork.
A part in memory now serves only under the floor that it was joined at, and an archive is joined again at each new floor.

Two of its first alarms were the model's own. A stale reply could bring back a part that the fault had just removed, which no reader can tell from a loss a moment later. And a parcel made on an empty disk was judged against a later floor.

From the first seed, all nine planted bugs were caught, the slowest after 29 seeds.

By reading I found that one thread for both the settings and the archives would have made a silent archive impossible to leave.

## Numbers

One run of a debug build, on a machine at a load near 80, so they show only proportions. There were 682,000 entries in 950 MB, three replicas, and two folders as archives.

| | Whole log | Trimmed to 0 MiB |
|---|--:|--:|
| A replica's folder | 965 to 1,071 MB | 131 to 164 MB |
| An empty replica serves | 2.3 s | 0.4 to 1.2 s |
| An old inclusion proof | 0.04 s | 1.2 s, on new replicas |
| `daybook.log`, 400,000 entries | 23 s | 32 s |
| A full backup | 39 s | 52 s |
| Three empty projections replay at once | 12 s | 61 s |

## A restore that leaves the log

The new cluster's replicas start with a floor, whose note names the old archive. Everything else is the same code: the new archives fill through the replicas, and the first trim reads them back from position 1 and drops the old one from the note.

It is a flag. As the default it would leave a restored cluster resting on one unread archive, which its operator may think is now spare.
Copying the history to the replicas' disks in the background would end that without two new archives, but needs a floor that can fall, and the room that trimming saves.

Four runs of a debug build at a load above 90, with a snapshot of about 125 MB and parts of 100 MB. That is too small to show how either grows.

| | Seconds |
|---|--:|
| A plain, synced copy of the store | 0.14 to 0.32 |
| `restore --leave-log`, three replicas | 0.5 to 1.3 |
| `up` after that, until it is ready | 0.4 to 1.0 |
| `restore` with the whole log | 1.1 to 3.3 |

## Names, keys and the saved tree

Tests on real processes found three things that trimming assumed and did not check. Each has a regression script.

**Two names were taken for two copies.** With one folder replaced by a link to the other, the floor went on rising.

| Option | Verdict |
|---|---|
| Compare resolved paths | Misses bind mounts |
| A mark stored in each archive | Would also see through a folder that shows a bucket. But it misses one archive inside another, and is a new file to mend, which a copied folder shares. |
| Compare the device and inode of each folder and of those above it | Chosen. It is done after every reading of all the archives, so no caller can leave it out. |

**The key could be lost to every member.** Only a projection can wrap it for a new log replica, and an empty projection needs a log replica that has it.

| Option | Verdict |
|---|---|
| Wrap it for the checkpoint key, which every log replica has | `member replace` does not change that key, so a stolen replica could open each rotated key |
| `member replace` commits new settings | Needs a serving projection, just when there may be none |
| `member replace` puts the file among the replica's keys | Chosen. The signing key beside it already opened the same secret. Copying the file there is also a way out of any other such state. |

My first version did nothing: `adopt_new_keys` has its own list of files, and the script still failed.

**The floor could pass the saved tree,** which is saved every ten seconds. After a crash the replica then needed an archive to sign anything.
Keeping the tree's edge in the floor would also serve new replicas. But it adds up to 8 KiB for each level to a file that must not grow on a full disk, and all replicas would take the leader's edge.
So the trimmer waits for the save. A save that fails holds nothing back, or a full disk could stay full.

The simulator now judges each parcel as it is made, against the floor when its job was given out. It had used the floor at the replica's start, and looked only at a client's first parcel.

## Parts that overlap

One simulated run trimmed to 389, though a restore's reader called the part from 379 missing. Nothing was lost. The archive had 298 to 382 in one part, five shorter ones inside that, and no part from 379.
Both readers tried three earlier parts, each in its own way. The trimmer can have seen further only by a listing that left some out. A reader that starts at the origin never meets the gap, so no round of checks mends it.

| Option | Verdict |
|---|---|
| A larger count for both | They would still disagree at that count, whenever listings differ |
| Mend such gaps | It comes up to a week later, and the gap can open again |
| One search, by the parts' headers. A restore tries every earlier part, and a replica a thousand. | Chosen. What a replica finds, a restore does. A part that is truly lost now costs a read of 4 KiB for each of those, 16 at a time, before it is called missing. |

## Left

- An old entry costs its whole part, and nothing is read ahead. That probably explains the replay, which I did not profile.
- An older part is believed for its key and its signed checkpoint, and because its archive joins the chain at the floor. Single parts of a fork, made with the cluster's own keys and put among the true ones, would be served to `daybook.log`.
  A proof, a replay, a backup and the archive's own checks would refuse them.
