# Spilling

## The problem

In 0.4.0 everything that a sort or a group holds had to fit in 1.5 GiB. A stress run was refused an extract by patient at 15 million fills, and a
`GROUP BY patient` at 7 million. A million groups passed on 2 cores and were refused on 8, since each thread keeps a table of its own.

## Choices

**Sorted runs, not hash partitions.** Groups must come out in the order of their keys anyway, so one mechanism serves sorts, groups, windows and the rows of
`DISTINCT` and ordered aggregates. A hash group writes its partial sums and starts afresh, so it still sums what it can before the disk.

**The same bytes.** Ties in memory go by part, then arrival. One part is run by one thread, whose runs are listed in the order written. So key, part and
run give the same order wherever the runs are cut. A pass that makes fewer runs merges only neighbours, and keeps each record's part.

**When.** At two thirds of the statement's memory or the process's, by the allocator's own count. A fixed budget for each step would spill what fits, and twenty steps would
still not fit. After its first run a step keeps to a quarter of the limit, shared among its threads. A hash table asks before it doubles.

**Parts of the merge** are cut at the first sixteen bytes of a group, so the index takes 32 bytes a block however long the keys are. Keys that share those
bytes are merged by one thread. When one thread's share cannot hold a block of each run, it merges on one thread before it makes another pass, which takes the room twice.

**Files without names.** A named file could be freed slowly by `disk`'s own thread, but would lie there from a crash until the next start. An unlinked one cannot.
It is shortened 2 MiB at a time when it is dropped. The simulated disk does not count such files as room used, so the tests wrap it.

**AES-256-GCM from `ring`,** which TLS already brings. The tag is the checksum, and the offset is the nonce, so a block in the wrong place fails too. What is decoded has
therefore always been written by this process, and the decoder may treat a bad tag as a bug.

**The store's room.** A check before each write is not enough: a statement that waits for its client writes nothing while the store grows. So a task looks four times a second,
and frees spill files when less than 2 GiB is left. Reserving the store's whole size for a merge was not taken: a disk that is half full could then never spill.

**A nearly full disk.** A statement that needs 80% of its memory was answered by 0.4.0, and must not now fail for want of disk. So a step begins to spill only if the disk has room for a whole memory limit.

**Joins sort twice.** A join's rows must come in its outer side's order, and hash partitions lose that. So outer rows are numbered, sorted among the inner rows by key, given
a copy of their matches, and sorted back. Matches of over 512 bytes are written once and pointed to, so no key need fit in memory. Pairing comes last, and an outer row's error waits for its place.
Not taken: probing a table on disk costs a random read for each row, and running the outer side twice doubles with each join. The outer side is made whole before any row is given, which would
change what `nextval` draws, so such statements' joins do not spill.

**Windows** read a partition in any order, so one that is large goes on paged lists, with a cache. Results are still worked out call by call, so the same error comes first.

**Wide rows.** A part could run sixteen batches ahead, and a batch holds at least one row. Rows of 2 MB passed in 128 MiB on one core and were refused on eight. A wide row now counts as several batches.
Each thread still holds one.

**Threads by memory.** Each thread may have about 3 MiB of rows on their way to the client. With 12 MiB and 32 cores that alone would be refused, so a statement gets a core for each 16 MiB.

`Limits::spill_above_bytes` makes steps spill early. It is off, since it gains nothing but tests of small tables.

## Measured

Four million fills and a million patients, on eight cores of a machine with a load of 200, in the debug profile. Processor seconds, the least of five.
So these show only that nothing large changed: the two columns in memory differ by up to 13%, in both directions.

| Report | Before | After, in memory | After, with 129 MiB |
|---|---|---|---|
| Sort by patient | 2.10 | 2.03 | 2.14 |
| The first 100 of that | 0.96 | 0.83 | 0.84 |
| Group by patient | 4.30 | 3.76 | 4.48 |
| 90 groups | 0.78 | 0.76 | 0.87 |
| Float average, 90 groups | 3.27 | 3.54 | 2.91 |
| `count(DISTINCT)`, 90 groups | 4.03 | 4.02 | 3.33 |
| `lag()` by patient | 2.12 | 2.34 | 2.41 |

A later run, at a load of 80, had a self-join at 8.81, 8.63 and 9.02, and one window over all rows at 5.00, 4.98 and 3.89. It had the grouping at 3.94, 4.84 and 5.57, so the noise is at least that large.

To lessen it, both builds took turns on one core, 21 times, with 300,000 fills in memory. The median ratio of new to old was 1.04 for the sort, 1.06 for the join, 1.03 and 1.02 for the
float average and `count(DISTINCT)`, and 0.97 to 1.01 for the other five. So sorts and joins may pay a few percent in this profile. The release profile has not been measured.

With 30 million fills, default settings and eight cores, one run each took 3.3 s for the sort, 6.9 for 7.5 million groups, 4.8 for the float average, 5.9 for `count(DISTINCT)`,
4.0 for `lag()` by patient, 11.2 for a self-join and 15.8 for one window over all rows, which runs on one thread.

Twelve shapes of report, each at 19 sizes that span the point where they start to spill, were all answered with 12 MiB and with 96.

The script `groups_outgrow_memory` sends 64 large groupings, 32 at a time. Before, 42 or more were refused. After, none was, in two runs, and the process peaked at 3,581 and 3,200 MiB, against 3,985.

## Wrong guesses

- The seeded test first compared with the undistorted plan, and failed on a `diff()` of a future position that only some plans reach. That is the plan's doing, so each plan is now compared with itself in memory.
- A misdirected first write has nowhere to go in an empty file but its own place. A test that moves one whole block onto another replaced it.

## Found by a tester

Three reports that 0.4.0 answered were refused. Each joins to a table of long texts, which the rows share in memory but not on disk.

- `count(DISTINCT)` and `ORDER BY ... LIMIT` counted a shared text once a row in what they were about to take, spilled with no need, and then wrote every row.
  Now duplicates are thrown out before a write, and a trim asks only for what it copies (`repeated_texts_fill_spill_disk`).
- A window's partition was read back whole, with a copy of the text in each row. It is now read from disk a page at a time (`whole_window_outgrows_memory`, `spilled_partition_outgrows_memory`).

Two joins were refused for want of disk that they did not need.

- Each outer row carried the places of all its key's blocks, so three keys in 32 MB passed 500 MiB. It now carries two: the first block, which settles most
  of an `EXISTS`, and a list of the rest (`common_join_key_fills_spill_disk`).
- Any table over 64 KiB could spill while other statements held two thirds of the memory, and took every outer row with it. A step that spills holds 1/64 of its
  statement's memory anyway, so a smaller table now stays (`small_join_spills_beside_reports`).

A `LIMIT` above a join on disk, and a correlated subquery, are in [cliffs.md](cliffs.md).
