# Repairing one file

**Problem.** A review, by a model, flipped one bit in one of a projection's 25 files. The projection emptied its store and copied 849 MB.
At seven years' size that is about 70 minutes out of service.

## Where the replacement comes from

| Option | Verdict |
|---|---|
| The same file from a peer | No two projections have the same files, since each flushes and merges by its own clock |
| Have the log order every flush and merge, so that all build the same files | The review estimates 3,500 lines, and the coder, with zstd's version, becomes part of the format. Not built |
| Replay the run's entries from the log | A file of the oldest run has a few keys of nearly every position, so that reads the whole log |
| **A peer's versions of the same keys and positions** | Chosen |

Versions go decoded, since the two stores have different dictionaries, and compressed with zstd. I expected them to be larger than the file. They are smaller, since they need no filter or index.

## Measured

Two projections, debug builds, a busy machine. The main job's tables had 600,000 prescriptions and 40 seconds of writes, in 75 MB. One bit was flipped in the middle of each file.

| File | Its bytes | Fetched | Ratio | Seconds from finding it |
|---|--:|--:|--:|--:|
| The oldest | 59,067,437 | 47,191,509 | 0.80 | 1.5 |
| The same, after the horizon had passed two thirds of the log | 59,067,437 | 47,191,517 | 0.80 | 2.8 |
| A young one | 319,529 | 255,014 | 0.80 | 0.1 |
| The smallest | 598 | 369 | 0.62 | 0.2 |

Not measured: a repair that must reach other runs. It fetches the damaged file's keys from every run that the horizon has reached.
A small run's one file spans all keys, so that can be all that the horizon has reached, and far more than three times the file.
It needs a run behind the horizon whose tally differs, and with cleanup as lazy as it is, the horizon usually lies inside the oldest run.

## Which runs must be replaced together

A cleanup drops a delete together with the row under it. I first reasoned that only the runs *older* than the damaged one matter, since only they can hold that row, and only if the donor's cleanup had passed the file.
Both halves were wrong, as I found before the first test:

- A store that has taken a cleaned donor's versions lacks deletes that its own cleanup has not reached. As a donor it would understate what it lacks. So the bound is the horizon.
- Its later runs may then lack a delete. If its oldest run is next repaired from a donor that has not cleaned up, the row comes back under nothing. So the later runs are replaced too.

Both orders are planted, as `repair-leaves-older-runs` and `repair-leaves-later-runs`. My first generated test missed the second in 150 seeds, and never had a donor ahead of the receiver's horizon.
It caught both once the stores ran at uneven paces, and two of the three never cleaned up. The simulator's seeds with decaying tables caught them after 3 and 59 seeds.

Replacing whole tables in the other runs would widen the range of keys at each run, without end. So those tables keep their own versions outside the range.

## The tally

A table's tally covers its packs of stamps, which end wherever this store's flushes did. The repair reads those ends from the damaged file's sound blocks, and packs the donor's stamps alike.
If it cannot, as when the file is missing, the tally usually differs, and the donor is trusted as it is in a rebuild. The standing comparison checks the rows later.

A merge checks that its output and what it dropped add up to its inputs. A repair inside an unfinished merge changes those, so the merge counts them again when it resumes.

## Serving meanwhile

| Option | Verdict |
|---|---|
| Stop serving until the repair ends | Simple, but every client would wait for a file that few need |
| Fence the whole file | Unnecessary for decay, since each block has its own checksum. It is not enough for a false hint under a good checksum, which may be in the manifest. That still leads to a rebuild |
| **Reads that meet the decay wait, and go on from the new files** | Chosen. Caches already go on from other files in this way |

A cursor can go on only if it has kept its place, which copies each key. I did not want every scan to pay for that, and did not measure it.
So a cursor keeps its place only once damage is known, and a scan that began earlier and meets the damage part of the way gets `XX001`, as it always did.

I first gave such a scan `YD003` at once. The outside checkers require that `YD003` follows a whole wait limit or a fault, and they are right, so it now comes only at the limit.
