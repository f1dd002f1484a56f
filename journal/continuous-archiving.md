# Continuous archiving

The loss of a site lost everything since the last `backup`. The aim was 10 s at most, and 2 s if possible. [archive-format.md](archive-format.md) has the format.

## Choices

| Question | Options | Choice |
|---|---|---|
| Who uploads | A follower has the entries on its disk, but knows no keys' values, so the settings would need a place in the log's summary. A projection reads them from its store. | Projections. Each entry crosses the network twice more for each archive. |
| How one is chosen | A lease in the log costs an entry for each renewal, and each entry must be archived, so an idle cluster would never rest. | Whoever last raised `head` goes on. Racing is safe, so this only saves work. |
| What a joined part is made from | The small parts, or the log | The log. One path writes every part, and no uploader has to trust or even read another's small parts. |
| Small parts' names | By first position, as parts are. But a late write could then bring a deleted name back with another end. | By both positions and the bytes' hash. The last position comes first, so a listing skips those that cannot be deleted. |
| How a reader finds them | A list in `head`, or a listing | A listing, checked against `head`. A lost `head` needs the listing anyway. |
| Ending it at a restore | A key in the genesis, or the cluster's id in the settings | The id. No restore, by any build, can forget it. |
| The core | A `step` that returns effects, or async code over two traits | Async code. The test polls the futures in a seeded order, and drops one for a crash. The real storage blocks, so no runtime is needed. |

## What the seeded test found

Five processes race, stall and crash over a bucket whose replies are lost, late, repeated or wrong. The tests on real processes passed with all of these bugs in place.

- A small part, given in answer for the part that starts at the same position, passed for it. They are now of different kinds.
- One wrong answer and two true ones of "absent" counted as damage, and so did three scattered wrong answers about `head`. Now three in a row must be the same bytes.
- If a part is lost, a writer that never saw it can take its name with another end. I had thought that parts could not overlap. Readers now accept any sound part that has the next entry.
- Archiving stuck for good at one seed, after files were lost. A decayed part beyond `head` was mended by nothing, and a lost `head` could be made up only from the first part. Both were changed together.
- The newest entries waited a whole gap after each join.

Five planted bugs were each caught within six seeds: deleting a small part that is not yet joined, not reading a part back, overwriting in place of creating, believing one answer, and trusting a listing.

Three identical wrong answers in a row are believed, and the test gives at most two. An old `head` together with a short listing cannot be told from an old copy of the archive.

## Lag

`bench --connections 300 --auditors 10` on 3 + 3 processes, with two folders or none. These were debug builds on 32 shared cores, and every run missed the benchmark's own limits. No answer was wrong.
The lag is the larger `lag_ms` of the two, sampled about three times a second.

| Writes a second | Machine's load | Archives | Median write, ms | Median lag, s | Longest lag, s |
|--:|--:|---|--:|--:|--:|
| 10,000 | 91 | Two | 27 | 0.74 | 4.7 |
| 10,000 | 180 | None | 11 | | |
| 10,000 | 200 | Two | 3,984 | 0.96 | 4.4 |
| 5,000, both at once | 194 | None | 23 | | |
| | | Two | 22 | 0.68 | 4.9 |

In the pair that ran at once, the archives' threads took 3.8 s of about 61 s of processor time. The runs at 10,000 were not at the same time, so they cannot tell the archives' cost from the machine's other work.
They must be repeated on a quiet machine, as must 25,000 a second.
