# How long a batch of records waits

**The problem.** A batch left 200 ms after its first record. A reviewer, a model, spread 50 lookups a second over twelve projections, and got 29 entries a second.
Each held one or two records, so most bytes were headers and texts. In seven years that is more entries than the business makes.

**The choice.** A record that a majority of witnesses has is as safe as a committed one, and a query already fetches it from them. So such a batch waits 9 s.
`read-log/src/linger.rs` decides, with no clock or I/O.

| 50 lookups a second, 5 + 12 processes, 90 s | Entries a second | Entries' bytes a lookup |
|---|--:|--:|
| 0.6.0 | 28.4 | 115 |
| This | 2.13 | 34 |
| 0.6.0, on a starved machine, which managed 30 a second | 20.0 | 134 |
| This, beside it | 7.7 | 71 |

These are single runs of debug builds, with data on tmpfs. The machine had ten times more work than cores, so the first two ran at a real-time priority.
Of the 2.13, batches are 1.33, and opening and sealing a stream every 30 s is 0.8. The starved run shows what is left: a reader whose witnesses take over 10 ms still asks for the commit at once.
Witnesses that are always that slow, as distant ones are, gain nothing until that patience follows their round trip.

## What else had leaned on 200 ms

| What | Now |
|---|---|
| `AT LEAST` had no barrier, and would have missed 10 s | It tries the barrier for a second, and answers without it if the log is away. 0.6.0 does not, so long waits start at cluster version 8 |
| An old copy of a folder is noticed by a claim that rides on a batch | A claim that is due sends the batch. Otherwise a copy could have passed for 30 s, and not 10 |
| Each barrier commits a piece that repeats the length of all before it | The writer commits the rest at the second piece, so a console that polls costs no more than a few copies. Leaving at the first would add an entry for each sealed stream |
| The rings hold 2 MiB, with 64 bytes added to each chunk | The share is counted in the same measure, among the projections that have a stream. It never sends a batch before 200 ms, so a busy cluster makes no more entries than it did |
| A restore's gap starts 60 s before the cut | Unchanged. Its key depends on that margin, so another margin would give each old restore a second gap. An older record is in an open stream, which gets its own gap |
| A stream's gap starts when the stream opened | Unchanged. A record that is older than its stream was also in the one before, whose seal commits it or covers it |

## Weighed

- **Asking whether witnesses have every record, at each look.** The newest is often on its way, so a busy batch would seldom wait. Each look asks about the records of the look before.
- **A message that tells writers to hurry for a query.** It needs a new message, and waits on projections that may be dead. The barrier needs neither.
- **30 s,** as the review proposed. A batch's format spans 10 s, and an old folder must be noticed within 10 s.
- **Older streams,** for fewer openings. A gap starts where its stream did, so each gap would grow.

## Checks

The simulator's SQL seeds run the real read log. They require that each answered read is in the log or in an open stream, that barriers show it, and that it commits within 10 s of healing. Those checks are unchanged.
`crates/read-log/tests/waiting.rs` has the timing, `read_log/gap_covers_waiting_reads` the gap, and `tests/upgrade/test_gate.py` the mixed cluster.
