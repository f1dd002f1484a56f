# Busy rows and long work

Release 0.3.0 on AMD EPYC virtual machines: five log replicas and twelve projections of 4 cores each, and five of 8 cores for the load.
[Separate machines](separate-machines.md) describes them. The build is `442e895`, shortly before the release's, unless said. No answer was wrong, and no request of the load failed.

## Busy rows

`experiments/busy-rows/run`, which uses pgbench, with 39 clients on three projections for 8 s, twice. Each locks one of ten rows with
`FOR UPDATE` and then updates it, in four round trips. No client got `40001` or any other error.

| Server | A second | Median, ms | Slowest 1%, ms |
|---|--:|--:|--:|
| Daybook | 1,050; 1,240 | 29; 26 | 123; 107 |
| PostgreSQL 15, with one synchronous standby | 1,694; 1,710 | 16; 16 | 127; 123 |

Daybook holds a row for five round trips, and PostgreSQL for three. A transaction that is sent in one piece needs no lock, and
[is much faster](../conflict-queue.md#figures): 300 clients ran `x = x * 2 % p` on one row 9,920 times a second, on three projections.

With 3,000 connections [on one row](separate-machines.md#one-row), `SET x = x + 1` runs at 113% of 0.2.0's rate alone, 110% in a pipelined `BEGIN`, and
89% in four round trips. The floor is 90%, so the last **misses** it narrowly.

With `--rate 25000 --busy-share 0.2`, a fifth of the writes go to one row, and the others are not harmed. With no busy row, their slowest 1% was 12.0 ms. One run of 4 s each:

| Slowest 1%, ms | That row | Other writes |
|---|--:|--:|
| Alone | 17.0 | 16.5 |
| In `BEGIN`, pipelined | 10.8 | 10.4 |
| In `BEGIN`, four round trips | 21.1 | 10.1 |

## Long work beside the main job

`experiments/long-work/run` beside `daybook bench --fixed-horizon`, on 10 million prescriptions, once at each rate. The run at 60,000 was of an earlier build,
on six projections, which that load nearly fills.

| Work | Outcome | Seconds, beside 60,000 | Beside 90,000 |
|---|---|--:|--:|
| `INSERT ... SELECT ... AS OF`, grouping the whole table | Committed | 4.0 | 6.9 |
| The same without `AS OF` | `YD003`, for it alone | 11.0 | 12.0 |
| `UPDATE` of six rows, found by an unindexed column | Committed | 3.4 | 15.5 |
| `ADD CHECK` | Committed | 4.1 | 5.5 |
| `SET NOT NULL` | Committed | 5.8 | 11.9 |
| `ADD FOREIGN KEY` | Committed, but **not beside 90,000** | 8.8 | Over 52 |
| 90 cursors on the table, a row from each | Answered | 1.9 | Not run |
| Ten inserts and ten updates of 10,000 rows, about 2 MiB each | Committed | 3.5 | Not run |
| **Longest write of the load, ms** | The floor is 250 | **156** | **125** |

**Beside 90,000 a second, the foreign key committed only once the load had stopped,** in two runs. The longer was of the release: 56 s, with a longest
write of 113 ms. Long work must check each row that is written meanwhile, on one thread, and probably cannot keep up. Add such a key when the table is quieter.

The target, that the minute meets the number's limits, is **missed**: at 90,000 the slowest 1% was 24.7 ms for writes and 13.4 for lookups.
With nothing beside the load, lookups were at 9.9 to 13.3.

One insert of 290,000 rows, near the limit of 64 MiB, took 4.5 s beside 90,000 a second. **The longest write behind it waited 3.7 s,** and the
backlog took 5 s to clear. The log has one order, so load large data in [smaller transactions](../../docs/files.md).

## A login for each pharmacy

`daybook bench --rate 90000 --seconds 15 --fixed-horizon` on two clusters of 10 million prescriptions, in turn on the same machines, three times.
One ran with `--logins`: it had 3,000 roles and 3,000 changes of password in its history, and one more change each second.

| Wait, ms | One login | 3,000 logins | The medians differ by |
|---|--:|--:|--:|
| Writes: median | 7.47; 7.28; 7.74 | 7.32; 7.46; 7.77 | 0% |
| Writes: slowest 1% | 17.1; 21.3; 22.3 | 20.4; 23.0; 22.3 | +5% |
| Lookups: median | 2.58; 2.42; 2.56 | 2.38; 2.42; 2.52 | −5% |
| Lookups: slowest 1% | 9.9; 12.5; 13.3 | 11.6; 13.2; 12.8 | +3% |

The floor of 20% is met. So is the target of 5%, but runs differ by more than that.
