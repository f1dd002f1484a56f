# Busy rows whose values are read

## The problem

The leader rebases `SET n = n + 1`, so it never conflicts. Whatever also looks at the row is run again,
and takes a turn once it has lost twice. That is fair, but it commits once for each round trip through
the log, however many clients there are. Two common shapes were in that class for no good reason.

## What was chosen

- **A foreign key reads only "still there".** The proposal carries the parent's key. If that was written
  after the snapshot, the leader looks at the latest write, which it keeps for rebasing anyway, and
  refuses only a delete. A parent's delete still reads its children's range, so one of the two loses.
- **A lone `UPDATE ... RETURNING` takes its values from the committed row.** It is rebased as if it
  returned nothing, is acknowledged once applied, and the result is read at its position. This is done
  only for bare columns, since an expression could fail after the commit; only for a transaction's one
  statement, since a later one could rewrite the row; and not under a request id, whose record holds
  the result and is written first. The read log has the position at which the statement ran, which
  may be before the version that it returned.
- **The leader looks 4,096 deep into the queue of turns, not 32.** Found by reading: hundreds of clients
  waiting for one row kept a turn for any other row at the back.

## Figures before chains

`experiments/busy-rows/run` as of `950fea9`: 3 log replicas, 3 projections, 100 connections on each for five seconds,
debug builds on a shared machine at load 50 to 70, one run each. Totals are transactions done.

| Shape | Before | After | Longest wait, after |
|---|---|---|---|
| `UPDATE ... RETURNING n` | 1,236 | 28,718 | 153 ms |
| Insert a child and update its parent | not measured | 153,199 | 38 ms |
| `BEGIN; SELECT n; UPDATE; COMMIT`, in one piece | 1,397 | 1,239 | 1.3 s |
| The same, waiting for each result | 388, and 52,162 `40001` | 328, and 42,992 `40001` | 56 ms |

There was no other error. A writer of another row waited 5 to 9 ms on average meanwhile. The last
shape's `40001` is right: the client has seen a value that then changed.

## Chains

Every other read-modify-write still committed once a round trip. With 3,000 connections that was 610
a second, a median wait of 3.2 s, and clients failing at the wait limit.

A projection's transactions that lose on one row now queue there and share one turn. They run one after
another on one snapshot, each reading the rows that those before it proposed as *guesses*, and are all
proposed without waiting. The leader accepts a guess only if it is its key's latest write, byte for
byte, and that write is after the snapshot.

| Option | Outcome |
|---|---|
| Plain retry with a turn each | 610 a second. Kept for what cannot chain |
| Forward to a home projection | Not built. It would save the round trip between turns, but ships sessions between processes |
| A guess names its predecessor's proposal | Not built. A rebase can change the predecessor's image, and the leader would need each link's history. An image needs neither, and costs one more row on the wire |
| Members run in order of arrival (`eb8450c`) | 20,000 and 24,000 in two runs; 49,000 with one SQL thread, which showed that the time went in waking the other thread |
| Members run thread by thread (`c702792`) | 51,000. Chosen |
| 16 turns at once (`c702792`) | Over 100 rows, 32,000 a second. Over 5,000 rows, the slowest 1% took 460 ms |
| 256 turns, their keys in one map (`708d81e`) | 83,000, and 43 ms. Chosen |

What keeps it safe:

- **The queue is not trusted.** A member that is slow or gone is passed over, and a late proposal is
  checked like any other. A refused member fails those after it, which queue again. After four tries a
  transaction takes a turn of its own, as before.
- **A guessed run counts as stale.** An error or a run with no writes is thrown away and made again
  without guesses. Only a commit lets results out.
- **A guess has no stamp.** Its position is a marker whose stamp is an error, so `_position` cannot come
  from one, through a view or otherwise. Only updates in users' tables and indexes are guessed. Reading
  anything else that the chain wrote, or scanning over it, leaves the chain without cutting it.
- **A guess is never rebased.** If the predecessor were refused, the row would look unwritten, and the
  leader would take the guessed image as it stood.
- **The read log** gets a second record, at the position before the commit. The snapshot does not have
  the row that the client was shown.

The simulator catches a leader that skips either half of the check, in 3 and 36 seeds.

What I got wrong:

- Turns for one row now follow each other without a break, which would starve `n = n + 1` on that row.
  Letting it join the chain looked simplest, but such updates would then keep each other in chains for
  ever, at a seventh of the rate. (Reasoned, not built.) So it asks for a *gap*, which holds back no write.
- The slowest 1% took 2.4 times the median. `x = x * 2` is sent as a rebase that expects `x`, and the
  leader said Busy before it tried the rebase. So a sure loser waited one cycle for a gap and another for
  its chain. Busy is now the last check.
- The SQL tests formed no chain on two cores, because the in-process cluster answered before the next
  client ran. They assert that one formed, which is how I knew.

`experiments/busy-rows/run`: 5 log replicas, 12 projections of two SQL threads and 3,000 pgbench
connections, all on one 32-core AMD EPYC virtual machine; release builds; one run of 6 or 8 s each.
"Before" is main shortly before `eb8450c`. "After" is `c702792`, and `708d81e` for the spreads. pgbench
drops a client at its first error, so "failed" counts clients. None failed after.

| Shape | Before, a second | Failed | After, a second | Median, ms | Slowest 1%, ms |
|---|---|---|---|---|---|
| `x = x * 2 % p` | 610 | 277 | 51,264 | 56 | 92 |
| Text append | not measured | | 47,565 | 62 | 75 |
| `ON CONFLICT DO UPDATE` | 608 | 157 | 49,439 | 59 | 71 |
| `BEGIN; SELECT; UPDATE; COMMIT` in one piece | 641 | 131 | 46,199 | 64 | 99 |
| The row and one of three others | 1,027 | 418 | 46,977 | 63 | 71 |
| `x * 2` from 11 projections | 352 | 1,185 | 46,018 | 59 | 74 |
| ...beside `n + 1` from the twelfth | 25,467 | 0 | 13,340 | 11 | 100 |
| `x * 2` spread over 100 rows | 22,681 | 0 | 82,839 | 36 | 79 |
| `x * 2` spread over 5,000 rows | 184,201 | 0 | 252,706 | 7 | 43 |
| Reading `_position` first, which cannot chain | 659 | 24 | 1,289 | 2,035 | 4,102 |
| `n = n + 1` alone, which is rebased | 361,798 | 0 | 338,831 | 8 | 21 |

`greatest(x, $1)` with random arguments ran at 263,000, but says nothing of chains: `x` seldom changes, so
it is rebased. The last row's two builds also differ by other work, and one run cannot tell 6% from noise.

A writer of another row waited 2.3 ms at the median beside a chain, against 0.9 ms before, when the
cluster was doing an eightieth of the work. Its slowest 1% was 6 to 10 ms, against 3 to 8.

Still slow: a busy row that is found by a scan, read for its stamp, or written by a statement that needs
a thread of its own. At 3,000 connections those come close to the wait limit.
