# Witnesses

[The manual](../crates/witness/README.md) has the protocol. This has the choices. [witness-speed.md](witness-speed.md) has the timings.

## The problem

In 0.4.0 a `strict` read waited for its record's commit, behind the commit of the batch before: about 3.4 round trips and 1.7 syncs. A lookup was slower than a write,
and that alone held the main job to 25,000 transactions a second. A spike with no recovery measured the record's wait, as median and slowest 1% in ms, with 0.6 ms added each way:

| Design | At 25,000/s | At 70,000/s |
|---|---|---|
| 0.4.0 | 13.6, 35 | 19.5, 44 |
| Pipelined commits | 8.0, 29 | 12.0, 26 |
| Three of four followers sync | 3.6, 19 | 5.7, 21 |
| Two of three, memory only | 2.5, 16 | 3.6, 15 |

Memory alone does not outlive a power cut of the site, so the floor is one round trip and one sync.

## Pipelining, by itself

Up to eight batches are out, and they leave the desk at once. On the simulated clock, a lone read waits 60 ms. One that came a quarter of that later
waited 95 ms with one batch out, and now waits under 75 (`session/tests/session/pipelining.rs`). One batch at a time carries the folder's claim, since two would conflict,
and the claim's time is that of the oldest batch out.

## Choices

**Exactly once.** The first plan had a committed offset in the stream's key, which each batch advances.

| Option | Why not |
|---|---|
| An offset in the stream's key | Each batch would conflict with the one before, which undoes the pipelining. The folder's copies of batches know no stream, and would need a second rule |
| Overwrite a short copy with the longer | A record would be in two entries, and its `entry` would change |
| One second key for a recoverer's copy | A batch can be sent on two streams. The second recovery would find the key taken, and drop answered records |
| **A chain of pieces** | Taken. An ordinary commit reads one key, as before, and the writer, its successor, a recovery and a barrier all call one function |

**The barrier.** The plan was to wait until each writer had committed as far as its witnesses held, which takes a second after a death. With pieces, anyone may commit a prefix at any time. So the barrier
commits the copies itself. It costs a poll, a round trip to the witnesses, a commit and another poll, and leaves each busy projection's batch in two pieces.

**Lives, and not the log's incarnations.** An incarnation vouches for the log's files. A ring can be damaged alone, and a replica can draw a new incarnation with its ring intact.
A life has its own marker, so Raft's code did not change. It has two numbers, so that a ring that is known to be lost differs from a reboot, and a lost majority leaves a gap.

**The fence is not synced.** A life that may have forgotten it cannot acknowledge the stream anyway, so it must last only as long as the life. That is exactly the marker.
So a full or hung disk delays no recovery.

**A census, and not one fenced epoch for each projection.** With one number, a projection could have only one stream. It could then not open another before the last was recovered, nor use the old
one while the new one commits, and two processes of one name would fence each other. A census of the open streams also lets a witness drop sealed bytes, and tells it when it is sound.

**Two files, and not a circle.** In a circle, one stream that cannot be recovered would stop the tail for all. Starting the other file costs a copy of what has not committed, once in 4 MiB.

**Streams last 30 s.** A gap must begin where its stream did, since nothing in the log says how far a dead writer had got. A stream that lived for weeks would make every restore's gap weeks long.

**Weaker modes cost witnesses nothing.** A batch that no strict reader needed is not sent. A strict record behind such a batch waits for its commit too, since readers are released in order.
A provisional record is made void when its bytes are sent, as it is when its batch leaves.

## What the checks found

- The model found no fault in the rules. It catches twelve planted bugs. With two old disks of three it loses a record, as expected, and a test says so.
  Its first bounds had three records: 990,616 states for one budget, and minutes for the next. Two records, in one batch or two, still catch every planted bug.
- The simulator catches eleven planted bugs, the slowest after 96 seeds. Short hunts missed the three about what a restarted witness trusts, so `witness/tests/rings.rs` plants those.
- The simulator's check of entry times took any accepted proposal for a dated one, and failed on seed 1000000000015. Records may take the last entry's time while clocks disagree, as the manual says, and the simulator
  had never had any. The check now leaves those entries out, and is unchanged for every other.
- Of 400 more seeds, 1000000500072 failed the check that there is never a gap. A lagging projection recovered a stream that had been sealed before its third ring was lost. Its findings had a gap, but its entry
  could not commit. The check was of the findings, and is now of what commits.
- Real processes found what neither could. A projection decodes messages from 12 KiB on another thread, which dropped a witness's reply. So a recovery of more than that never ended.
  Both threads now go through one function.
- The first test of lost rings failed. Its cluster was 0.3 s old, and 300 reads had made about 60 entries, so most likely no stream was open yet.
  The tests on processes now strike only once reads are answered while the commit point stands still.

## Not done

- Every named replica is sent every chunk, the leader too. A history's record does not travel with its poll. Neither change [showed a gain](witness-speed.md#each-change-by-itself).
- Pieces are found by their keys. Once old records leave the stores, a stream or a file that is older than that window must not be taken for uncommitted.
