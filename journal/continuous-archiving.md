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

Release builds of `570340f`, on 5 + 12 processes and 32 cores (AMD EPYC) with a million prescriptions, in turn with and without two archives in folders on the nodes' own disk:
`scripts/benchmark --rates '25000 300000' --seconds 12 ladder`, and `archive`. No request failed, and no answer was wrong. The host withheld 211 and 276 s of processor time in the first pair,
and 44 s in the second run without. The others lost under 1 s.

| | None | Two archives |
|---|---|---|
| At 25,000: writes' slowest 1%, ms | 22.5, 9.8, 5.65 | 25.0, 7.34, 6.78 |
| Lookups' slowest 1%, ms | 123, 14.5, 7.93 | 804, 10.1, 9.53 |
| Lag, median and longest, s | | 1.4 and 2.1; 0.7 and 1.8; 0.7 and 1.6 |
| Acknowledged at saturation | 97,144; 145,961; 156,550 | 93,838; 144,997; 149,976 |
| Longest lag at saturation, s | | 7.6, 9.2, 9.0 |

Only the last pair is clean. There the archives cost 4% at saturation, and 1.6 ms of the lookups' slowest 1%, which leaves almost nothing under the limit of 10.
At saturation they fall seconds behind, which has not been traced. No delay was added to their requests, so this says nothing of S3.

## A taken name that looks like a reset

The test of a lost site failed once, on the locked bucket: for two minutes the server hung up on every write of one large part, and nothing more was archived.
Its answer was not kept, and four more runs did not show it. The likely course is that the part was stored and its reply lost. Each later try sent it again, since a writer resumes
from the head, and the server refused the taken name before it had read the body. A client that is still sending may see only the reset.

Making the test's relay pass that early answer on would have hidden a stall that never ends. So the writer now looks for a large file before it sends it, which costs one request for each part,
and the relay is unchanged. A new test forces that course. I expected another projection to step in at once, but it can join the race before the part exists. Both then try for 45 s, so the stall is bounded by that, and not removed.
