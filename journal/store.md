# The store: what it costs to apply an entry

Twelve projections apply every entry, and only one of them runs its SQL. So a microsecond in apply,
flush or merge costs as much as twelve in a read. Most choices below follow from that. The aim was
3 µs of CPU an entry, 1 µs for an absent key, 4 µs for a warm `AS OF` lookup and 64 bytes a version.

All figures come from `crates/bench/examples/store_fill`, which feeds the main job's rows (1.85
versions an entry) straight to a store and checks every lookup. The machine was a 32-core Xeon
virtual machine that was heavily loaded (load average 10 to 60). Each figure is one run,
and CPU times moved by 10 to 20% between runs. Rows are in [store-encoding.md](store-encoding.md),
and RocksDB is in [store-rocksdb.md](store-rocksdb.md). Later work on these costs is in
[store-cost.md](store-cost.md), and on the disk in [shared-disk.md](shared-disk.md).

## The tail is hashed, not sorted

An ordered memory table pays for order on every insert, and nearly every read of the tail is for one
key. So the tail is three append-only arrays and a hash table. A key's versions form a skew-binary
list, so an old position of a busy key takes a logarithmic number of hops: 2 µs among a million
versions. A flush sorts once, on 19-byte prefixes held inline. A range scan sorts only its own
table's new keys, into pieces that merge as they double.

I expected 0.35 µs an entry for applying, and measured 1.15. The profile had three causes, none of
them computation:

| Cause | Change |
|---|---|
| The digest built a 25-byte array and hashed it. A third of the function's samples sat on reloading it, behind the row's stores to cold memory. | Mix the three words in registers. |
| Each repeated key missed the cache on its bucket, slot, key and two more slots, one after another. | Prefetch a level at a time for 64 versions, and keep the list's ranks in the slot. |
| The kernel clearing fresh pages was the largest single item. | Reuse a sealed segment's memory once no view holds it. |

The first two gave 0.86 µs, and the third about 0.6.

## No journal for the tail

A manifest every second makes small runs at low rates. I considered writing the raw tail to a
journal each second, and sorting only large runs. I did not build it. At 250,000 entries a second a
one-second run already has 460,000 versions, and a raw journal on twelve projections would write
most of a gigabyte a second. At 25,000 a second small runs do cost more for each entry, 4.4 µs
against 3.0, but that is a ninth of a core.

## Fan-in

Each rewrite costs about 1.1 µs an entry, whatever the level. Each extra run costs a lookup about
50 ns while its filter is in memory.

| Fan-in | Step measured | CPU an entry | Entries a second | Runs at its end |
|---|---|---|---|---|
| 16 (c05ca7a) | 30 to 100 million versions | 3.11 µs | 597,000 | 18 |
| 16 | 100 to 250 million | 4.65 µs | 320,000 | 9 |
| 32 (b2fe9b1) | 30 to 100 million | 3.05 µs | 587,000 | 12 |
| 32 | 100 to 250 million | 2.95 µs | 599,000 | 27 |
| 32 | 250 to 500 million | 2.96 µs | 678,000 | 50 |

This flatters 32: its second rewrite comes at about 670 million versions, beyond the trial, and will
add the same 1.1 µs. It is still a fifth fewer rewrites at any size.

The price showed at 500 million. With 50 runs, and filters just past their 640 MiB, an absent key
took 5.6 µs against 1.3 at 250 million. With every filter paged, nine runs took 6.3 µs, 0.7 µs each.
Once filters outgrow the system's cache as well, each old run is a disk read for every insert. So
runs of 32 Mi versions or more merge four at a time. That choice rests on this arithmetic alone: no
trial here was large enough to merge four such runs.

## Filters are paged by hash

An earlier prototype partitioned filters by key range, and an absent key went from 0.3 to 10 µs.
Here the hash alone picks the line, and so the page. Whole filters go to the newest runs, and a
lookup prefetches every run's line before testing any. Young runs get 16 bits a key and not the
usual 10, because a 1% false alarm in each of 30 runs would cost more than all the probes.

A mistake in measuring: absent keys first seemed to cost 2.2 µs with nine runs. The benchmark had
just emptied the system's cache, so every false alarm was a disk read. It now reports both cases.

## The lookup target is missed

A warm lookup takes 5.5 to 6.5 µs up to 30 million versions, and 9 to 13 beyond. In a profile at
4 KiB blocks, 42% was the kernel finding and copying cached pages, and most of the rest was cache
misses. Blocks of 2 KiB and prefetching the index page took it from about 7 µs to 5.5. Mapping the
files would remove the copy, but it would bypass the simulated disk, and turn a read error into a
signal.

## Smaller decisions

- **Files are named by their contents.** Resuming an import, reusing files, repairing one file and
  scrubbing all become "does this file hash to its name?". Cached pages never go stale.
- **Stamps are versions** in the unused last key space, 128 to a pack. Merges, filters and transfers
  carry them without knowing. They are never cleaned up.
- **A merge hands over a file at a time**, by giving its inputs a lower key bound in the manifest.
  That bounds spare disk, and makes a merge resumable for free.
- **Blocks know when all their keys are deleted.** A scan over half a million deleted keys in one
  run took 63 ms, and now takes 0.04. It is still linear in the tail (58 ms), and while the inserts
  are in an older run than the deletes.
- **A narrow `diff` in an old run reads that run's whole key range.** Each block's lowest and highest
  position would not help, because a block of random keys spans the run. An index from positions to
  blocks would, for about 2 bytes a version. Not built.

## How it is tested

`crates/store/tests/store` compares every kind of read with a model that shares no code with the
store, on a simulated disk, with sizes small enough that a few hundred entries reach every path. It
crashes at every change to the disk, in normal work and during an import. Each of the four planted
bugs failed at least five of those tests when switched on.

The first run found one real fault. The flusher kept its dictionary's file alive after every run
that used it had been merged, so the folder had a file that no manifest named.
