# The log's storage

The formats are in `crates/log/README.md`. Timings are from a shared 32-core machine under load.

## Never overwrite a synced frame

Raft replaces the end of a log. Three ways to store that, weighed on paper:

| Way | Trouble |
|---|---|
| Cut the file in place | The cut can fall inside a frame whose first entries were acknowledged, and rewriting it is not atomic. It also loses the preallocation. |
| Append a frame that supersedes earlier ones | Damage can hide the superseding frame, and then nobody knows where the cut was. |
| Start a new segment, named for its first position | A rename and a folder sync, after some leader changes. Chosen. |

So frames in a file are contiguous, and names alone say which file holds a position.

## Torn or damaged

Each frame records how much of its file was synced when it was written. A bad frame is damage if a later
frame says that it had been synced, and a torn write otherwise. Only the very last write is ambiguous. The
marker covers that case, and an idle or stopping replica writes an empty frame after it, which also gives
offline tools the commit point.

The same field solves the failed sync. The writer stops at the first failure, so only the last write can be
cached but not on disk. Starting rewrites just that, in place, and syncs.

## Repair is sealing

I expected to need a block-level repair. But sealing already copies a range of positions into a new file,
so repair is sealing that asks peers for what it cannot read. It covers flipped bits, lost footers, missing
files and open segments with one piece of code, and needs no agreement between replicas about where segments
end. The price is rewriting up to 64 MiB for one bit.

That left two gaps.

- A hole found at start may hide a roster entry or uncommitted entries, so the replica cannot take part at
  all until it is filled (`mend.rs`). Waiting for ever would deadlock a cluster that needs all five, if the
  hole's entries were only ever on this disk. So it is given up when that can be shown.
- An open segment is sealed only once it has committed, and committing may need a follower that needs the
  damaged entries. The leader therefore borrows them from a peer. I added this for a stuck seed whose real
  cause turned out to be different (see `bugs.md`); a scripted test then showed that this deadlock is real too.

## Preallocation

A sync costs 0.3 ms in an allocated file and 1 to 1.7 ms when appending (the design's figures), but writing
zeros first doubles the bytes written. Full-size segments are therefore reused after sealing. A random salt
in each name seeds the checksums, so old frames never validate. If no spare is ready, appends simply grow
the current file: a write never waits for allocation.

## Compression

30 MB of an open segment from the `measure` example, with `zstd -b`, one core:

| Block | Level 1 | Level 3 | Level 6 |
|---|---|---|---|
| 32 KiB | 1.63×, 204 MB/s | 1.65×, 139 MB/s | 1.66×, 81 MB/s |
| 128 KiB | **1.69×, 281 MB/s** | 1.88×, 138 MB/s | 1.90×, 71 MB/s |
| 1 MiB | 1.79×, 289 MB/s | 2.21×, 166 MB/s | 2.27×, 57 MB/s |

All five replicas compress everything, and compression was already the largest item in the profile, so level
1. Blocks of 1 MiB would make each lookup decompress for over a millisecond. The result is 143 to 145 bytes an
entry, for bodies of 237 bytes. That example's words are random letters, so real text should do better.
Longer blocks gain by seeing more of the vocabulary, which suggests a dictionary for each segment; not tried.

## Refilling

By appends, the leader decompressed, and the follower hashed on its one thread, wrote, and compressed again:
350,000 entries a second with both sides' work done in turn, or five hours for six billion. I had put off copying
sealed data, believing that it needed a log with gaps. It does not, if it runs only while everything here is sealed.

| Unit | Trouble |
|---|---|
| Whole files | Replicas end their segments in different places, so a change of peer would leave the rest to appends |
| Frames, pushed by the leader | Its window counts synced entries, and a sealed segment is synced only at its end. It also loads the busiest thread. |
| Frames, fetched from a follower | Chosen. Any peer can go on from any position, by compressing one frame again. |

Only the last was built. Each frame has the tips on both sides, so frames are checked in parallel, and the rosters
come from the entries and not from a peer's footer. One question is out at a time, which limits a link with a 20 ms
round trip to about 150 MB/s.

On real processes and loopback, 5.2 million entries (about 750 MB sealed, in the page cache) took 0.73, 0.74 and
0.89 s from starting the process to being confirmed: 5.8 to 7.1 million a second, on 0.6 µs of CPU each. The Merkle
tree is built afterwards, on its own thread, and is not in that time.

## What is not as good as it could be

- Starting lists the folder: 23,000 names for six billion entries, by extrapolation. The rest is reading the
  open segments, 97 to 154 ms here at one and two million entries.
- A replica that is far behind, but not empty, catches up by appends. It would have to seal its open segments first.
- The scrub reads through the page cache. Its first version chased the end of the log, and under load never
  finished a pass, so it never went back to old entries. A pass now has a fixed end.
