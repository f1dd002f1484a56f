# Larger flushes in a burst

**The problem.** At 100,000 transactions a second, every minute was lost to a stall of the shared disk, which began soon after the stores started to merge.

**The result.** A burst now flushes every five or six seconds instead of every second. The stalls are gone, also over four minutes, and the slowest 1% of writes fell from 146 to 1,918 ms to 41 to 56.
That still misses the limit of 25 ms. **Most of the gain is merging that is put off, not merging that is saved,** and the seconds outside the stalls may have become worse.

All 17 nodes and the load shared 32 AMD EPYC cores and one virtual ext4 disk without a journal, in plain release builds. Waits are in milliseconds. No request failed, and no answer was wrong.

## Where the bytes go

The guess was waste: partial blocks written again, zeroed segments or whole folios. There is little of that. These figures are from `f52c32dd` on 10 million prescriptions, at 91,000 a second.

| Writer | MB a second | Bytes for each entry on each node |
|---|--:|--:|
| Twelve stores' flushes | 135 | 124 |
| Their merges | 107 | 98 |
| Five logs | 66 | 145 |
| Their sealing | 65 | 143 |
| The rest of what the disk took | 22 | |

## What the disk does

`experiments/disk-alone/phases.py` is a tidied copy of the script that gave this table. The disk has a quick phase, in which it takes 1,400 MB a second, and a slow one, in which it takes about 530.
A slow phase began after each 7 to 11 GB of new blocks, and lasted 13 to 36 seconds. It looks like a host that throttles its dirty pages, but that cannot be seen from inside.

| MB a second beside the syncs | Slowest 1% of syncs: quick phase | Slow phase |
|---|--:|--:|
| None | 0.4 | 3.3 |
| 150 of new blocks | 2.3 | 6.3 |
| 220 | 2.7 | 8.5 |
| 220, in pieces of 128 KiB | 1.3 | 5.4 |
| 300 | 2.7 | 12.3 |
| 70 new, and 230 over old blocks | 2.1 | 8.1 |
| More than it takes | 5.8 | 43, with a median of 32 |

So a stall is a queue: twelve stores offer more than the slow phase takes, and each sync waits behind their pieces. Overwriting the same 1.5 GB at 600 MB a second never began a slow phase.

## The options

| Option | Verdict |
|---|---|
| Seal a segment in place | Not built. The log would then append to new blocks instead of reusing its spare, so the new blocks would only move to where commits wait for them |
| Reuse the files of merged runs | Not built. In a slow phase it only takes the syncs from 12 to 8 ms, and nothing can be reused before the first merge |
| Keep the young runs in memory, and write only their merge | Not built. It removes a whole write, but 32 runs and the time to merge them need about 700 MB. Eight need what larger flushes do, and add a merge |
| One filter over several young runs | Not built. It helps lookups only, and larger flushes leave it little to gain |
| **Flush less often while a burst lasts** | Chosen. The same 32 runs then hold three minutes of entries, not half of one |

A flush is put off while each second brings 32 Ki versions, for six seconds at most, and never past half of the tail. At this rate that needs a tail of twice the size.
Raising `store_memory_mib` would have changed every plan of memory, and shrinking the filters would have cost large stores. So the tail borrows what the filters do not need yet.
A store of over about 250 million versions has less to lend, and one of 400 million has none. Its flushes come every three seconds at this rate, which was not timed.

## Small tables in a large tail

A profile showed threads passing over every version in the tail. I had taken that symbol for the runs' filters, since both are closures with the same short name.
A scan of a whole small table had no way to rule versions out. The load tool does one to measure lag, and the witnesses' census does one on the thread that serves the links.
Each group of 128 versions now notes its spaces. The pass took about 0.25 cores with the old tail and 0.55 with the larger one, and has left the top of the profile. Its effect on waits was not timed alone.

## Measurements

Each run was `scripts/benchmark --preload 1000000 --rates 100000 --lead-in 7 minute`, in turn with `5489f199`. The last lasted 230 seconds. The number itself needs a lead-in of 60 seconds and ten times the rows.

| Build | Writes: median / slowest 1% | Lookups | Disk, MB a second | Merging, cores | Runs at the end | Seconds uncompared | Stolen cores |
|---|---|---|--:|--:|--:|--:|--:|
| Before | 12.8 / 829 | 5.2 / 364 | 362 | 0.8 | 85 | 7.4 | 0.3 |
| After | 10.5 / 41 | 4.5 / 15 | 292 | 0.1 | 19 | 17 | 0.1 |
| Before | 9.9 / 146 | 4.4 / 78 | 375 | 0.7 | 80 | 7.8 | 0.1 |
| After | 12.7 / 56 | 5.1 / 21 | 292 | 0.1 | 17 | 18 | 0.6 |
| Before | 9.9 / 1,918 | 4.4 / 850 | 369 | 0.7 | 78 | 5.4 | 0.1 |
| After, 230 s | 13.6 / 54 | 5.1 / 20 | 310 | 0.2 | 47 | 23 | 0.3 |

A flush writes 9% fewer bytes, since more of a busy row's versions meet in it. An earlier trial on 10 million prescriptions lost 4 to 6 cores to the host, and showed nothing.

**Why 0.6.0's stalls were shorter** is not proved. The background budget let runs rise to 80 before merging kept pace, so merging came later and harder, at up to 460 MB a second in all.
The comparison also kept up, where 0.6.0's fell a minute behind. Both leave less with which to catch up after a stall.

## What it costs

- **The ordinary seconds.** From second 10 to 50, a typical second's slowest 1% of writes was 34 to 45 against 31 to 50 in the first pair. In the others it was 40 to 64 against 26 to 38, where the host stole more from the new build.
  Late in the long run nothing was stolen, and it was still 43 to 55. One suspect is the sorting of a million keys in one step. Another is that a flush now lasts seconds, and is not spread over all of its interval.
- **Merging comes later.** The long run had hardly begun it. A load that lasts for ever writes only about half a merge less for each byte, out of about six, by arithmetic. It will meet the slow phase again.
- **The comparison** reads flushed files, so it ends 17 to 23 seconds behind instead of 5 to 8. The promise is 60.
- **Memory.** The tail held 310 to 380 MiB instead of 50 to 65, within the same setting. A cursor that is opened in a burst keeps that much more alive, and a wide scan has more of the tail to sort.
- **A restart** after a crash in a burst applies up to about nine seconds of entries again, instead of two. That was not timed.

## What was not kept

| Attempt | Result |
|---|---|
| Hash two messages at once (`experiments/paired-hashing`) | A block took 19 ns instead of 39 alone. But a whole entry went only from 325 ns to 230, and from 350 to 265 or more on a busy machine. Over all nodes that is under 1% of a transaction |
| Decode words without branches (`experiments/branchless-decoding`) | 110 ns a row against 100, on made-up rows |
