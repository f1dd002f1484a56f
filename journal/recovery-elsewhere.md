# How others recover, rebuild and clean up, and what Daybook takes

Three questions had to be settled before the store and the projection were written. This starts
from an earlier survey of other systems; the sources named are the ones that survey read, and were not
opened again for this page. The conclusions are ours.

## What has been applied, after a crash?

| System, source | Its answer | What we did |
|---|---|---|
| etcd, the v3.5 data inconsistency post-mortem | The applied index lives in the data store. A timed commit once saved it ahead of its data. | One owner. The manifest holds position, hash, horizon and files, and is replaced after the files are synced. `manifest-before-files` is a planted bug. |
| KurrentDB, index documentation | A checksummed map of immutable files, with the log position that they cover. | The same. The log is the projection's write-ahead log; unlisted files are deleted. |
| TigerBeetle, `data_file.md` | A block's checksum is kept by its parent. | Checksums are held by the referrer, so a lost or misdirected write is caught too. |
| Delos, SOSP 2021 (second-hand) | Flushes lazily, so the visible position runs ahead of the durable one. | The same, so a restart must replay to a fresh commit point before serving. The alternative, syncing before exposing, puts a second sync in every write. |
| FoundationDB, `recovery-internals.md` | Storage servers take uncommitted data and discard it on recovery. | Not taken. It would save one hop, and make promise 3 depend on an undo path. |
| Aurora DSQL; XTDB 2.2 | Conflicts are decided before the journal. | Taken whole: entries are outcomes. |

## How does a replica that lost its data come back?

| System, source | Its answer | What we did |
|---|---|---|
| TigerBeetle, `sync.md` | Finishes one target before chasing a newer one. | The donor pins one manifest for the whole copy. The rest is replayed from the log. |
| KRaft, KIP-630 | The receiver pulls byte ranges of a named snapshot. | The same. A lost message needs no state at the donor. |
| etcd, `server.go` | Keeps 5,000 entries behind a snapshot. | The log is never trimmed, so a slow copy cannot lose its tail. |
| XTDB, `compaction.allium` | Deterministic compaction gives identical files everywhere. | Not taken: flushes follow each node's clock. The price is that one damaged file means copying a whole store, and that a copy resumes only from the same donor. |
| CockroachDB, consistency checker RFC | Hash the data at a logged point, and do not vote. | The store digests its retained rows at a position, and the log decides who is wrong. |
| KRaft, KIP-853; TigerBeetle, `recovering.md` | A disk has an identity; a reformatted replica may not vote yet. | Incarnations named in the log, plus a marker, since a disk id cannot reveal an old copy. See `log.md`. |

## When may an old version go?

| System, source | Its answer | What we did |
|---|---|---|
| CockroachDB, protected timestamps RFC; KurrentDB, scavenge documentation | Replicate the threshold first, and delete at leisure. | The horizon and holds are entries. Refusals follow the horizon, never cleanup's progress. |
| TiKV, GC overview | Keep the last write below the safe point, unless it is a delete. | The same. A delete goes only with everything under it. |
| etcd, `kvstore_txn.go` | A reader takes view and horizon under one lock. | `View` is one reference-counted value. |
| XTDB, `gc.allium` | Replaced files survive for 24 hours. | Not taken: references are counted. |

One thing none of them gave us: a horizon, or a revoked role, must also bind a projection that is
cut off. So local reads stop ten seconds after the asking of the last commit point that was
*applied*. Counting from its arrival would let a lagging projection answer for ever.
