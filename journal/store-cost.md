# Making the store cheaper

At 240,000 transactions a second, the twelve stores took about 40 µs of each transaction's CPU time:
flushes 12, merges 9, applying 8.5 and finding keys 10. The aim was to halve that. Figures here are
from `store_fill` or from `perf` on a cluster, on a 32-core EPYC virtual machine that other work was
loading, so variants ran side by side. Applying, flushing and merging went from 1.41 µs an entry to 0.98 (and from
1.66 to 1.18 under more load): **30% less, not half**. Merges halved, applying fell by a quarter, and
flushes by an eighth. The process takes about 120 MiB more.

## A merge need not read the rows

Two thirds of a merge was decoding each value and coding it again. Two things forced that: every merge
trained its own dictionary, and a change was expressed in the decoded value.

Now a change is between *coded* values, a table's tally hashes those, and a dictionary stays until a
new one wins on rows that it was not trained on. A merge copies bytes, and took 0.24 µs an entry against
0.58. Inputs with another dictionary, or in format 1, take the old path.

The price: a flush codes every version whole, where it used to code only the changed part of a busy
key's later ones. A version takes 1 to 6% more. And a merge no longer proves that each value decodes to
what was applied. That check came too late to save the row anyway, and the comparison between
projections still covers it.

**It first did not work in a cluster.** `store_fill` showed the gain, and a cluster's profile still had the
coder in its merges. Flushes took "the newest run's dictionary", and between bursts that could be one that a
tiny merge had fitted to a few hundred rows. Flushes now keep their own, a small sample
cannot displace a large dictionary, and a merge changes it only for a tenth less. That ended most of the coding.

## Coding words: four rewrites for little

Coding was a third of a flush, about 0.2 µs an entry for 23 words.

| Attempt | Flush, against the original's |
|---|---|
| One loop with no branch on whether a word is known | About the same, with a quarter more rows to code |
| Sixteen rows at a time, prefetching buckets and then words for all | The same |
| Also a bit mask of each cell's spaces, and slots aligned to cache lines | **13% less** |
| Also cutting, hashing and checking each in a loop of its own, without spilled registers | The same again, so not kept |

I blamed wrong branch guesses. Without them, 70% of the samples sat on two loads, because the rows that
stream by push the dictionary out of the cache. With those prefetched, the time moved to the chain
from one word's length to the next word's start. Each cause hid the next. I did not try leaving flushes
uncoded: it writes 75% more, and the shared disk is as scarce as the cores.

## Finding a key

Most of `View::find` was one instruction, the prefetch of a run's filter line, at about 26 ns a run. I
took that for address translation, and planned to interleave the young runs' filters so that one key's
lines share a page. A trial in C said no: 32 lines took 548 ns on 32 pages and 472 ns on one. The limit
is how many misses a core can have open. So only fewer lines help:

- What leads to each filter is now in flat arrays, where it was five pointers a run.
- Filters are asked sixteen at a time, so a key in a young run never fetches the older lines.
- One more filter over each eight flushes would save about 1 µs a transaction at 55 runs and a quarter
  of that at 25, by arithmetic. Not built.

The newest runs' indexes stay in memory outside the cache, with no lock or reference count. They first had
half of its budget. At 500 million versions that left too little for paged filters (2.4 reads a cold
lookup, where it had been 1.55), so they have a quarter.

## A patient's prescriptions

That scan read a block from every run, and sorted the tail's whole index on a thread that serves
connections, for several milliseconds.

Filters now also hold each key's first eight bytes. The store does not know where an index's first
column ends, and teaching it would tie the file format to SQL's key encoding. Eight bytes cover a space
and any integer from 65,536 or three characters of text, and cost little: sorted keys mostly share them.
Side by side, a warm scan took 2.5 µs over 15 runs, and 3.2 over four before.

The tail keeps the start of each key in an array, which a flush sorts and a narrow scan just passes over.
It is sorted for scans only after they have cost as much as sorting would.

## An empty slice

A third of applying was `memcmp`, in a check of two short keys. The first comparison was against `&[]`,
whose pointer is the address 1. The C library's AVX-512 routine loads from it under an empty mask, and the
processor takes about 100 ns to suppress the fault.
