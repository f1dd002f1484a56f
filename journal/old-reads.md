# Letting records of reads leave the stores

## The problem

Every projection kept every record, at about 40 bytes. At 10,000 reads a second they outweigh seven years of writes in 26 days. `readers()` unpacked them all, at 2 to 3 million a second,
and for one prescription it listed 5 certain readers and 30,853 possible ones, nearly all of them lookups of other patients.

## How they leave

| Option | Verdict |
|---|---|
| Logged deletes | A delete carries its old value, so the log doubles. Nothing is freed until the horizon passes, in seven years |
| A floor by age, and a scan of the log below it | Not bounded in bytes. A batch may commit any time after its key's, so no stretch of the log is sure to have a period's records, or to give them in key order |
| Each batch's key stays, with a stub | Simple, but about 35 bytes a batch in each store by my count, and the store must know the format |
| **A floor by position, and logged lists** | Taken. About ten bytes a batch |

The list also closes the trap that I feared most. A batch is committed once because its committer looks its key up, and an old folder can offer one after any time. A key that is not found is now sought in the lists.
I found a second way in while reading: a paused committer's reads are checked against its own store, where the batch may have come and gone. So below the floor a batch's key counts as written.
A third: a long transaction's snapshot is moved onto newer files, and keeps its old tip. Those files may lack batches whose lists are past that tip, which would have been a short answer.
At first that got `40001`, which a transaction that only reads must never get: with a window of 1 MiB, most that paused for eight seconds did. The files that lack a batch also have its list, so lists are now read at the files' own tip.

Cleanup rewrites every old run, which is far too much for a floor that moves every ten minutes. The batches lie together in key order, so only their tables are written again.

## Where the filters are

In the archive's parts they would cost no store anything, but 100 million reads lie in some 70 parts or, beside the main job's writes, over a thousand, each at 60 ms or more. So they stay in the stores, and are paid for twelve times.

| Filter, for 100 million lookups (calculated) | Bits a lookup | Batches fetched in vain |
|---|---|---|
| Bloom, for each 4,096 records | 16 | 270 |
| One for each block of 65,000, which names no batch | 18 | 400 for each true reader |
| **Ten bits of hash and a group, in buckets** | 18 | 9, and 5 for each true reader |

A filter holds texts and hashes, and no verdict. A verdict would freeze one release's judgment into the log, and it changes when a table is renamed or the horizon moves.
The hash takes in the statement and the parameter's place. Without that, prescription 1234 would match pharmacy 1234 in every block. The price is one search for each statement that reads the table.

`readers()` says "possible" for a parameter that it cannot read as the column's type, and a filter knows no types. So it notes in which of seven types every value was spelt as that type writes it.

With 2 million of the auditors' lookups at 20,000 a second on three projections, a record took 23.5 bytes in an archive and 3.0 in a store, of which the window of 1 MiB is about 0.5.
That is 28 for each of two archives. With twelve projections it would be 38.5 to 41.5 by arithmetic, and more since batches would be smaller. A shorter mark, or filters on only some projections, is the next step.

## Other patients

The review proposed testing the row at the read's position. I test against every value that the record has had, which is one lookup for the whole query, holds for `history()` and `diff()` too, and gives the filter a fixed set to seek.
It lists a search for the record's earlier patient in vain. A read that may have met an expired version stays listed, so once the horizon moves, every earlier `history()` by patient is "possible" again.
Even a record whose first version is an insert may have had an earlier life under its key, and nothing in the store says that it did not.

The judgment is by words, and took the bare word `current_role` for a column of that name. A query that showed every row was then cleared. It now asks the binder's own list of such words.

## Fetching from an archive

Each old entry cost its whole part of 32 MiB, and a replica loaded one part at a time. By my count, one prescription of 10 million has its readers in about 20 of the 70 parts that 100 million reads fill.
With two requests of 60 ms for each, that is over the floor of 2 s before any byte is decoded.

| Option | Verdict |
|---|---|
| Load several parts at once | 50 MiB each, with no bound but the readers |
| Spread the entries over the replicas | At most five times as fast, and a slow answer is soon asked of every replica anyway |
| **Read the header, and then one block** | Taken. Blocks are encrypted by themselves and bound to the header, which has their hashes. 32 are read at once |

Whatever goes wrong with a block leaves it to the whole part, which has the parity. The gain has not been measured.

## A short diff

| Option | Verdict |
|---|---|
| A range of positions for each block | Keys that come in no order put nearly a run's whole span in every block |
| The span's keys from the log | Costs no space, but a query of tables would need the log, and an archive once it is trimmed. Other tables' entries are read too |
| **For each table, the blocks that each position wrote to** | Taken. At most about 2 bytes a version, only in large runs |

I first rounded positions to multiples of eight, so that keys written in order would share a mark. The experiment's ten rows lie between entries of 100,000, which then shared their marks, and it ruled out nothing.
Positions are now exact, and zstd takes care of keys in order.

## Figures

On 32 cores of an AMD EPYC, with five log replicas and twelve projections, beside another cluster's preload:

```sh
scripts/benchmark --preload 200000 --rates 10000 --seconds 200 --reads 1000000 old-reads
```

1,999,246 lookups took 26.8 bytes each in an archive and 3.2 in a store. That is **46.0 for each archive, which misses the floor of 40.** The window of 1 MiB is about 3 of that, and fades in a longer run.
The cause is the filter's 18 bits, which six stores and the archive each pay for. Four bits fewer would meet the floor, but each bit doubles either the batches fetched in vain or those in a group. That trade needs the time of `readers()` first.

**That time is still unmeasured.** The first run of 100 million reads ended before its first read: with `--delay 60 --preload 10000000`, trimming was asked for before the archives had caught up.

The next two runs were these. At `e033a9a1`, an ordinary release build on 32 cores of an AMD EPYC, with under 1% steal, five log replicas and ext4. The sync time was not taken.

```sh
scripts/benchmark --delay 60 --preload 10000000 --reads 100000000 --rates 450000 --seconds 30 old-reads
scripts/benchmark --preload 1000 --projections 3 short-diff
```

**The second run of 100 million reads gave no figure either.** It was stopped after 870 s, while it still made reads. Its 9,000 auditors offered 450,000 lookups a second, and the time allowed assumed that most would be answered.
Each of the last twelve rounds of 30 s checked only 1.50 to 1.60 million answers, with none failed or wrong. That is about 51,000 a second, so 100 million need over half an hour.
The run used 14 of the 32 cores on average. Whether the load or the cluster set that rate is not known.

**`diff()` of ten rows among 30,000,050 meets the floor of 50 ms.** In five old places it took 23.2, 6.1, 6.3, 5.9 and 8.5 ms, with five or six runs in the store. A whole scan took 253 ms, and a version 16.3 bytes.
The experiment takes 153 s, and an earlier try was stopped after 150.

**The question for a quiet machine of 32 cores:** how long does `readers()` take among 100 million reads? The machine at hand has a load of 25, and too little disk for twelve stores.

## From 46 bytes to 38.6

A lookup's record has about nine random bytes: five of key, and its time, position and session. It took 26.8 in an archive, of which the filter is 2.3.
zstd met digits, sessions and repeated fields in one stream, and the position twice, since `AS OF POSITION $2` has it as a parameter too.

| Option | Gain | Verdict |
|---|--:|---|
| Four bits fewer in the filter | 3.5, calculated | Not enough, and sixteen times the vain fetches |
| Filters on some projections only | Up to 12, calculated | A new kind of projection, and a new way for `readers()` to fail |
| Longer batches | About 3, estimated | Records would wait longer for their commit |
| Digits packed twelve to five bytes | Under 1 | Loses zstd's matches when a long array is sent again and again |
| **Four columns, each compressed alone** | 7.8, measured | Taken. It unpacks to the same bytes, so files, witnesses and pieces are untouched |

The same command, with `--delay 60`, on 32 cores with 4% steal: 3.3 bytes in a store and 19.0 in an archive, so **38.6, which meets the floor**. The window is still about 3 of that.
100 million reads, in larger batches, took 2.4 and 14.2: that is 17.8 on three projections, and would be 28.6 on twelve. Positions in the billions would add about 3.
**The target of 20 is missed** on twelve, where the filter alone costs 15.8.

## `readers()` among 100 million

The 51,000 lookups a second were the load's own limit. It takes a thread for each 32 pharmacies, and the experiment had eight. With eight threads, three projections answered 250,000.

| Run | Times, ms |
|---|---|
| 32 cores, 10 million prescriptions, three projections, 100,009,155 reads | 11,128; 6,111; 7,220; 5,922; 7,702 |
| With shared listings (`56c597ce`), on [the eleven machines](large-runs.md#the-second-set), after 64 million entries and 101 million reads | 759; 349; 335; 350; 338; 309; 146; 351 |

One of the first queries made about 400 requests. Each entry listed the whole archive, at 79 kB, and each slow answer was asked of the other four replicas too. Our bucket lists slowly, which fed that.
A replica now keeps one listing for each million entries, until its floor moves. The asking of all five remains, and so does the header's read, which is why the target of 0.2 s is missed. The first run was not repeated.

**The floor is met for records older than the horizon,** and no lookup of another patient was listed. The second run asked only about the last 99.8 million reads, by time, since the horizon had passed the earlier ones' positions.

**Two of five other records gave no answer within 25 s,** and nor did one of them without the bound on time. The horizon had moved by 400,000 after most of the reads. The eight above were then chosen from those that existed at the horizon.
By the code, a younger record may have had an earlier life that has just expired, so no search by patient below the new horizon can be cleared. Each block has some, so all are unpacked, and those searches are listed as possible.
I did not confirm that those two were younger. The cure needs the store to remember that no deleted row of a table has expired.
