# Proofs, receipts and comparing rows

Figures are from one log of 2,920,000 entries of the main job and its projection's store, on a shared
32-core Xeon with SHA instructions and a load average near 100. They are wall times with warm caches:
`cargo run --release -p daybook-evidence --example evidence_speed -- D/log1 D/proj1`.

## Where the tree lives

The leader has about 2 µs for an entry, and a checkpoint must never cover one that is later replaced.
Growing the tree inside the replica would reuse its leaf hashes, but would need truncation, a place
in its recovery, and time on its one thread. Instead the tree is a client on another thread, which
asks for committed entries as a backup does. The replica refuses anything uncommitted, so that
promise needs no code in the tree. The core gained one match arm.

The price is hashing each entry twice. At 45,000 writes a second the five tree threads took 10.6 of
the servers' 393 CPU seconds (2.7%, with four projections), or 0.72 µs an entry on each replica. I
had guessed 0.3 µs, for entries that I took to be smaller. Handing over the leaves that the replica
has already computed should save most of it, and is the first thing to try if it matters. I have not
built that.

## Whether to store the leaves

Both are built; `Tree::keeping_leaves` is the loser.

| Leaves | Bytes an entry | At six billion | Inclusion proof at a random size |
|---|---|---|---|
| Stored | 32.125 | 193 GB | 0.23 to 0.28 ms |
| Hashed again from the log | 0.129 | 0.75 GB | 1.4 to 1.7 ms |

I expected the two to be close, and they are six times apart: each read of the log decodes a
segment's footer and a whole block, and hashes up to the place asked for. It was 2.0 ms until a read
that only fetched the starting hash was dropped. Still, a regulator asks for a proof now and then,
and every replica would pay for the leaves for ever. A bulk load can make 256 entries gigabytes long,
so their leaves are kept when they pass 8 MiB.

Tiles have no checksums. A tile's root is in its parent, so checking costs 255 hashes and catches
stale and misplaced tiles too. That also makes a failed sync harmless here, unlike in the log.

## Two computations for each root

One flipped bit in `tree-head`, under a good checksum, had half of all checkpoints signed with a false root for good.
The tree checked each tile against its parent, up to an edge that nothing checked.

| Way | Why, or why not |
|---|---|
| Check the edge against the tiles below it, at each start | It catches that very case for about 65,536 hashes. A leaf that goes wrong in memory is stored consistently at every level, and passes. Not built. |
| Put the root in the log, or in Raft's messages | The tree would be on the ordering thread, which it was moved off. Not built. |
| Each projection keeps an edge, as it has the leaves anyway | It gives only the latest root, and a projection that copied a peer has no independent one. Not built. |
| The asker collects unsigned roots, and then has the agreed one signed | Two round trips where there was one, and nothing on the write path. The backup is an asker with one root of its own. Chosen. |

The second message goes to every replica, so a dissenter learns that it is outvoted without any message between replicas.

My first plan for one root against another was that both replicas start again. But a third replica that is a
millisecond behind says "unavailable", so that would throw away a good tree, which takes hours to make at six billion
entries, at the very moment when it is needed. Now a disputed replica keeps its tree and computes a twin beside it. A
lone replica is the same case for ever, so it needed no mechanism of its own. It hashes each entry twice.

A proof comes with the leaf or old root that it starts from, so the projection needs no entry to check it: a false
start could reach the agreed root only through a collision.

## What a restore does to checkpoints

With one origin for ever, a restore to an earlier position, or a mere drill, signs two histories under
one name, which C2SP forbids. So the origin has the cluster's id, and the key is inherited. Daybook's
own verifier trusts the key under any origin, so a change of name hides no rewrite from it.

## Receipts

- My first plan had the command fetch a checkpoint and pass it to the signers, who would then be
  signing something that they had not checked. Now each asks the log for the checkpoint whose size is
  the position. Ed25519 is deterministic, so all get the same bytes, and a replay needs no entry
  beyond the position, except one to confirm `AS OF TIME`.
- "One statement at one position gives the same bytes" is not quite so for `history()`, which follows
  today's horizon. A receipt therefore carries the horizon, and the replay raises its own to match.
- One signature over one digest would catch every edit and name none. The note has a line a field.
- The stored examples failed within ten minutes of being recorded: a view's catalog record had gained
  a field, and the old log no longer loaded. Nothing had been released, so they were recorded again.

## Comparing rows

| Way | Cost an item | Why, or why not |
|---|---|---|
| Compare the runs' tallies | Almost none | Runs differ between projections, and a tally says what a file should hold, not what a query gets. Not built. |
| One digest of the store (`View::digest`) | 160 to 170 ns | It pins every file for a whole pass, starts again after a restart, and does not say where a difference is. |
| Slices of a megabyte | 205 to 215 ns | Each takes a new view, and a difference narrows to one item. Chosen. |

Three percent of a core, half of it answering peers, comes to about 70,000 items a second. Ten billion
versions and six billion stamps would then take 2.6 days a pass; that is arithmetic, not a measurement.
The throttle goes by wall time, so on the overloaded machine it did about 19,000 a second, for 0.5% of
the servers' CPU. That is slower than a peak's writes arrive, so a pass fixes its position when it
starts. Otherwise it would chase the stamps for ever.

There is no vote, because a rebuild copies a peer and so can spread a bad copy to a majority. Each side
checks only itself against the log. Above the horizon that takes one entry. Below it, "I have no such
row" may be a lost row or the other's lost delete, and only reading on to the horizon can tell.

The test that makes false accusations found a real bug: a dispute about the stamp of position 0 put an
honest projection out of service, because "no entry" and "the empty stamp" compared as different.

## Second implementations

`tlog_tiles` is a port of Go's `sumdb/tlog`, so checking against Go would not have been independent.
`ct-merkle` checks both kinds of proof for every pair of sizes up to 70, and on a made log of 17
million. Sigstore's Python client checks inclusion and reads the notes, through SQL on a real cluster.
It has no consistency check, so the one in `tests/proofs` is our own, from the RFC's algorithm.

## Comparing new entries at a peak

The rule "new entries first" had passed its tests, which had a small load and a horizon that stood still. On real processes at 25,000 a second, with the
horizon moving each second, `since` and `position` were equal for two and a half minutes: nothing new was ever compared, and the state never said `behind`.

There were two causes. The comparison had 3% of a core, and needs about 6% at that rate. And once the horizon had overtaken it, it began again at the horizon, with
the whole backlog as one window, which the horizon overtook a second later. Beginning again also reset the clock that decides `behind`.

| Option | Verdict |
|---|---|
| Raise `compare_percent` | A pass over old rows would take the larger share all year |
| **Four shares while new entries wait** | Chosen. It used 6% of a core, and trailed by 2 to 8 s |
| Finish an overtaken window from a pinned view | Peers have no such view, so they could not answer |
| **Overtaken twice running, skip to the newest entries** | Chosen. The pass covers what was skipped, and `since` says so |

## Fine points

A projection checks each checkpoint and proof against the agreed root before it leaves. The two computations of a root are:

| Case | The two |
|---|---|
| Usually | Any two log replicas' trees |
| `daybook backup` | Its own and one replica's, so a lone survivor is enough |
| A cluster with one log replica | Its tree and a *twin*, which it computes and stores separately |
| No two of the roots that can be had agree | Each of those replicas makes a twin from its entries, and drops it once a root is agreed |

Daybook's commands trust a key under any origin, and a restored cluster's keys include the old projections'.

The standing comparison takes versions, and each entry's time, actor and reason, in slices of a megabyte. It asks a peer for the SHA-256 of the same slice at the same position and horizon.
It uses up to four times `compare_percent` while new entries wait. After a pass it rests four times as long, between ten seconds and an hour.
The hints that let a read skip rows are checked by each projection's own scrub.
