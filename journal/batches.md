# A batch is made once

**Problem.** In 0.2.0 an entry was compressed ten times: by the leader for its followers, by each follower for its feeds, and by
each replica when it sealed. On separate machines at 140,000 a second, zstd was the largest item on the leader's one thread, and
sealing took a further 21 to 31% of a core on every replica. A replica wrote 430 bytes for an entry that ended as 150.

## The design

A `Batch` remembers its compressed form. Whoever first needs that makes it, and clones share it. A message carries it, and the
receiver keeps it beside the plain bytes. The tail keeps batches as they came, and gives the same ones to followers, feeds and the
disk. The core never mentions compression, so the simulator runs the same code.

I first sketched a compression job that the core would hand out and wait for. That needed a state for "closed but not yet
sendable" in the tail, the window and the writer. Remembering the result needs none, and the traps solve themselves: a commit point
or a truncation inside a batch gives a slice, which is a new batch, and is compressed if anybody asks.

Every replica and projection still decompresses, and recomputes the chain. The checksum is not shared: it is seeded with the file's
salt and the frame's offset, which is what makes recycled files safe, and it costs under 0.02 µs an entry.

## A dictionary, or sealing again

A quiet cluster's batches are too short to compress well. Either a dictionary makes them good enough to keep, or sealing compresses
them again. `experiments/batch-compression` ran both on 60,000 entries of the main job, 268 bytes each, with a dictionary of 110 KiB trained
on the 30,000 before them. Each cell is bytes, then µs of CPU to compress and to decompress, for one entry. One run, on a busy machine.

| Entries in a batch | 1 | 8 | 25 | 100 | 300 | 500 |
|---|---|---|---|---|---|---|
| Level −3 | 272, 1.65 + 0.13 | 207, 0.82 + 0.24 | 179, 0.75 + 0.27 | 163, 0.66 + 0.22 | 158, 0.46 + 0.13 | 153, 0.46 + 0.13 |
| **Level 1** | 270, 4.86 + 0.41 | 180, 1.33 + 0.69 | 156, 0.86 + 0.39 | 144, 0.65 + 0.27 | 139, 0.61 + 0.22 | 135, 0.61 + 0.22 |
| Level 3 | 269, 5.84 + 0.42 | 178, 1.57 + 0.69 | 153, 1.09 + 0.43 | 140, 0.86 + 0.26 | 134, 0.80 + 0.23 | 128, 0.98 + 0.22 |
| Level 1, dictionary | 170, 1.38 + 0.58 | 141, 0.90 + 0.62 | 138, 1.03 + 0.35 | 135, 0.78 + 0.31 | 135, 0.69 + 0.24 | 135, 0.71 + 0.23 |
| Level 3, dictionary | 158, 1.96 + 0.53 | 131, 1.30 + 0.59 | 129, 1.51 + 0.33 | 126, 1.74 + 0.31 | 124, 1.58 + 0.27 | 123, 1.46 + 0.26 |

The dictionary gains where there is room to spare, and 3% at the peak, where a batch has 300 entries. Seven years average 27 writes a
second, so nearly every stored entry comes in a batch of one. Kept so, it would take 170 bytes and a frame's header of 125, against 135 when
sealed again. A dictionary also takes 1.6 s to train, holds pieces of records, and would have to be stored, sent and repaired. So it was
measured in that program and never wired into the log.

**Chosen:** no dictionary. Batches under 2 KiB travel plain. Sealing copies frames that average 16 KiB or more compressed ([later 8](tails.md)), about 115 entries, which
gives up at most 7% of the space. It compresses shorter ones again, and the cluster is then quiet enough to afford that.

With a request id and a reason an entry is 430 bytes, and 208 at level 1 in batches of 300. The id is in the entry twice, which compression
removes. Of the 69 bytes that are left, 16 are the id's randomness and 20 the statements' fingerprints.

## Compressed frames broke a bound on memory

Open segments are filled, and sealed in steps, by their bytes on disk. Once frames were appended compressed, those bytes no
longer said how much they held. It showed by accident: the script that records a stored cluster writes repeated words until a
segment is sealed, and took minutes where it had taken seconds. With 3 GB of such rows, in entries of 3 MB, a 1 MiB segment
held 2.3 GB. The replica peaked at 2,099 MiB, and a 64 MiB segment would have held far more.

Counting uncompressed bytes in every budget would touch each reader of segments. Instead a batch that shrinks more than eight
times is appended plain, and compressed when it is sealed. The same rows then peaked at 211 MiB (one run each).
