# One queue for conflicts

## The problem

Release 0.2.0 had three kinds of turn at the leader: for one transaction, for a group, and a gap for rebasable updates. Each
had its own rules. A turn's holder waited for the log's last entry to commit and be applied before it ran, so it needed two and
a half round trips. Keys were hashes and ranges were bytes, so the leader could not tell whether a row lay in a locked table.

`FOR UPDATE` was first put on those turns (`3dd7765`). It held every key read, missed rows found by a scan, gave up its rows to
lock more, and could not do `NOWAIT`. Under the fault runner's mixed load, with no fault, 55 of 2,058 such transactions got `40001`.
With the queue (`b02f485`), none of 1,955 did.

The simulator also had a transaction loop of its own, which never failed a statement and never gave `40001`.

## Options

| Option | Outcome |
|---|---|
| Keep the turns (`b02f485~1`) | The "turns" columns below |
| One exclusive lock for each key | Not built. `n = n + 1` behind a holder would take the lock too, and such updates would then hold each other back for ever |
| Park a held proposal at the leader | Not built. It saves a round trip, but "a later sequence number kills an earlier one" is what makes a resend safe |
| **Claims to read and to write** | Chosen. They conflict exactly as transactions do, so the gap is just a claim that only writes |
| A list of places, searched for overlaps | Not built. It is quadratic in the clients of one row, which is why turns had a look-ahead of 4,096 |
| **One ordered map of key ranges** | Chosen. A key is a short range, so rows, scans and tables share one path |
| A lease that always ends on time | Not built. A lone transaction of three seconds would fail for nobody's sake. It ends only once someone waits |
| Leave deadlocks to the lease | Not built. Both leases would end together, and everyone behind would wait for that. The search is twelve lines |

- **A place is renewed by its projection every 100 ms.** Without that, each waiter of a dead projection would be granted the row
  in turn and keep it for a whole lease. The same note makes up for any lost message.
- **A lock-only transaction commits an empty entry.** Asking the leader whether the place still stands is cheaper, but a deposed
  leader would say yes.
- **`FOR UPDATE` gets its keys as hidden columns of the query.** The read set has too many (rows that the filter or a `LIMIT`
  dropped, and tables that the role may not update) and too few (a scan is only a range).
- **The loop is a trait's provided methods** (`Script`). SQL, the simulator and the writer's own background transactions supply
  "run the statements" and "propose". A loop that owned the statements would have had to know about cursors and request ids.

## Lines of code

Without comments, blank lines and tests.

| Part | Turns | Queue |
|---|--:|--:|
| Leader, with the queue's messages | 216 | 386 |
| Groups and speculative reads | 350 | 225 |
| Proposing, claiming and revalidating | 594 | 831 |
| The session's transaction | 725 | 685 |
| The loop | in the row above | 130 |
| Locks | in the rows above | 104 |
| All | 1,885 | 2,361 |

The aim was less code, and it was missed by a quarter. There is one mechanism for three, but it also does what turns did not:
rows in grants, further claims, deadlocks, `NOWAIT`, renewal and table locks. Keeping locks through stalls and reconnections has since added 40 lines,
and making the end of a place one more denial took 12 away.

## Figures

`experiments/busy-rows/run`, in transactions a second. No run had an error or a `40001`, and every row counted what was acknowledged.
The builds also differ by an hour of other work.

On one 8-core AMD EPYC virtual machine, with 3 log replicas, 4 projections and pgbench: 400 clients, or 40 for `FOR UPDATE`. Two runs
of 6 s each. The queue is `3c34e45`.

| Shape | Turns | Queue |
|---|--:|--:|
| `n = n + 1`, which is rebased | 52,860; 63,075 | 49,121; 57,607 |
| `x = x * 2 % p` | 22,801; 22,490 | 21,675; 28,963 |
| The row and one of three others | 22,126; 21,153 | 18,822; 25,886 |
| `x * 2` from three projections | 19,295; 16,770 | 17,197; 22,804 |
| ...beside `n + 1` from the fourth | 3,393; 3,146 | 8,021; 10,360 |
| `x * 2` over 100 rows | 22,577; 24,583 | 23,906; 25,926 |
| `x * 2` over 5,000 rows | 46,803; 44,291 | 39,144; 40,929 |
| Reading `_position`, which cannot speculate | 611; 635 | 555; 566 |
| `FOR UPDATE` on ten rows | 2,050; 1,794 | 2,067; 2,723 |

That machine's processors are the limit, and it has no round trip to save. The one clear gain is the rebased update beside a group,
which no longer waits 30 ms before it asks. Three rows are about a tenth lower in both runs, and I did not find why. The main job
at 30,000 a second cost the projections 1.7% more processor time in each of two pairs of runs.

On seven 4-core machines (3 log replicas, 3 projections, pgbench), with 300 clients, or 39 for `FOR UPDATE`. The queue is `de0badc`. One
run each. Logins took much of each run's start, so the medians are steadier than the rates.

| Shape | Turns | Median, ms | Queue | Median, ms |
|---|--:|--:|--:|--:|
| `x = x * 2 % p` | 8,024 | 24.8 | 9,920 | 15.6 |
| The row and one of three others | 5,964 | 24.6 | 14,201 | 16.0 |
| `x * 2` from two projections | 6,982 | 21.1 | 6,951 | 17.4 |
| ...beside `n + 1` from the third | 1,865 | 47.4 | 4,459 | 14.0 |
| Reading `_position` | 138 | 1,250 | 153 | 1,444 |
| `FOR UPDATE` on ten rows | 676 | 47.7 | 881 | 36.0 |

With a real round trip, rows in the grant take a third off a group's wait.

## What I got wrong

- **A group's grant is fresh only for the rows that it claimed.** A turn waited for the whole log, so its snapshot had everything.
  Now a member that read one more busy row lost, and took all behind it down. Two-row transactions ran at 2,377 and 2,786 a second
  against 5,576 and 8,607, on a crowded machine. I had also dropped an empty group's short life as needless. A group now remembers its
  busy rows for four places, which brought the two level.
- **I failed any holder that lost its locks.** The fault runner's checker objected: a transaction sent in one piece has seen nothing, and
  must run again. The simulator had no such check, and now has.
- **A large proposal silenced its own renewals,** so `LOCK TABLE` before a big insert could lose its lock on the way. Found by reading.
  The leader is now told first.
- **One claim's lease ended the whole place.** In a run of 30 minutes, 2 of 16,635 holders lost their locks with no fault. The first
  guess was a reconnection, but that leaves a link entry in the log, and there was none. Both had locked one row and written another,
  which only one transaction in 18 did. Such a write waits behind that row's holder with a claim of 100 ms, and a stall on a crowded
  machine outlasted it. Now only that claim ends. The simulator's contention had no such shape and no stalls, and its mixed faults
  excuse any lost lock. It now stalls and reconnects projections under holders, and finds this in about one such seed of 25.
- **Places belonged to a link,** so a reconnection did end them, as did a lost message with a holder's second claim. They now pass
  to the process's next link in the term, and the leader asks for a claim that it has not heard.
- **I planted a bug in dead code.** "An error leaves from a stale run" was never caught, because every caller had already made the
  run fresh. The plant moved to where that is decided.

## Planted bugs

Seeds until caught, from seed 1,000.

| Bug | Seeds | Caught by |
|---|--:|---|
| `granted-row-shown` | 5 | Wrong results |
| `grant-not-awaited` | 41 | `40001` for a holder, with no fault |
| `held-row-written` | 41 | The same |
| `queue-served-backward` | 122 | A client starved |
| `lapsed-lock-commits` | 3,314 | Two commits with one row locked at once |
| `brief-claim-ends-locks` | 603 | `40001` for a holder, within its lease |
| `reconnection-ends-locks` | 41 | The same |
| `stale-result-shown` | 1 | An answer from before the transaction began |

## Left as it is

A holder that found its rows by scanning a busy table must still bring that scan up to date, and may not wait for other holders
to do so. Beside another holder in the same table it proposes without a claim, and can lose until its lease ends.

## Beside PostgreSQL

`FOR UPDATE` on ten rows ran at 881 a second against 984 on one set of machines, and at 1,050 and 1,240 against 1,694 and 1,710 on a faster one. The gap is the count of journeys
for which a row is held. PostgreSQL needs three round trips: the standby, and two to the client. Here the previous write goes to the leader, to a quorum, and through a
follower's feed, which makes five. The grant could bring the row ahead of the feed, but the snapshot would then be of two positions. I left it.

## The busy-row floor

On three projections of 4 cores, a pipelined block on one row ran at 57,182 and 55,226 a second against 0.2.0's 68,553 and 79,970. Profiles of both builds were flat and alike, and
a transaction cost the projection about as much in each (34 µs of user time against 37, on a crowded machine). But 0.2.0 served clients on all four cores, and that build on two.
Threads now [follow the load](client-threads.md). That this was the cause is an inference: on six projections the load machines were the limit, and 0.2.0, two threads
and the new design gave 109,092, 114,013 and 115,966. On twelve, the release gave 110% of 0.2.0. Four round trips went from 95% to 89%, and I did not find why.

## What a password costs

The lookups' slowest 1% was once 120 to 224 ms with 3,000 logins, against 37 to 144 without, on three projections that the load nearly filled. I looked for a cost and found none
that others pay. A change takes about 1.1 ms of processor time on a thread of its own, mostly the key derivation, and is no change of schema. With room to spare, the difference went.
