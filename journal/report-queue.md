# The queue for reports

## The problem

In 0.4.0, twenty `GROUP BY`s took lookups' slowest 1% from 11 ms to 983, and 8 of 20 copies of one report got `54000`. Only the pool's threads had a low priority,
and a report that found the pool taken ran on its own thread, at full priority. Memory was refused, never waited for. Spilling moved that refusal to the disk.

## Choices

**A query is judged by what it does, not by its plan.** Selectivities here are constants, so an estimate would make some pharmacy's lookup wait, and let some recursion escape.
The price is that each report runs for a few milliseconds outside the queue.

**A report that must wait lets go of everything.** Waiting in place keeps its memory, its threads of the pool and one of its role's 192 threads, so the 193rd report would get `YD003`.
It also allows deadlock between reports that each hold half. Idle cursors already stop and run again, and compare a digest of the rows that they skip, so the queue uses that.
Not taken: a fixed grant for each report, which must be either too small for an `array_agg` or too large for two reports at once. Nor the banker's rule, since one statement may take
three quarters: all the others would share a quarter, behind one report of any role.

**Who gives way** is wound-wait, by role and then by age. The first version recalled the loser and let the winner ask again. In the seeded crowds the loser was back in its seat
before the winner woke, for ever. Now the room is promised at the recall.

**Turns are leases, for a whole report.** A token for each thread would deadlock: threads block on each other's channels and shared subqueries, token in hand. A turn that runs out by itself needs no
release at any of the places where a thread can block. At first a turn's cores were given away the moment it ran out, before its report could ask again. A role with one report then
got a quarter of the cores beside a role with twenty. With 5 ms of grace it gets half.

**Two kinds of seat,** since all auditors may share one role, and a query of 100 ms should not wait an hour. A long report that finds no seat wastes up to two seconds of a core.

**Priority cannot be taken back** without privileges. So long queries have threads of their own, and one that has become a report ends with it.

**Waiting is not running.** With 15 minutes for both, the last of 200 large reports would always be refused. What bounds a waiting report's snapshot instead is the limit on pins.

**A container's limit** lowers the budgets at the start. Refusing to start would stop clusters that run well today, far below their settings.

## Figures

At `e033a9a1`, an ordinary release build on 32 cores of an AMD EPYC, with under 1% steal, five log replicas and ext4. The sync time was not taken. One projection of 8 cores, 10 million fills, and a million prescriptions. Each line is 20 s at 25,000 a second. Waits are median/p99/longest, in ms.

```sh
scripts/reports --dir DIR --fills 10000000 --logs 5 beside beside beside
scripts/reports --dir DIR --fills 10000000 --logs 5 crowd
```

| Writes, calm | Beside 20 reports | p99's ratio | Lookups, calm | Beside 20 reports | p99's ratio |
|---|---|---|---|---|---|
| 4.53/10.93/31 | 10.86/98.25/280 | 9.0 | 2.96/7.75/20 | 5.20/17.04/39 | 2.2 |
| 3.91/8.07/35 | 10.11/102.93/264 | 12.8 | 2.52/5.87/14 | 4.39/14.79/33 | 2.5 |
| 3.22/6.35/31 | 7.54/69.41/177 | 10.9 | 2.04/4.69/30 | 3.87/11.98/40 | 2.6 |

**Both miss the floor of twice the calm p99.** No request failed, no answer was wrong, and all 82 reports equalled PostgreSQL's.

The cause is not traced. Extracts are still encoded at full priority, on the threads that serve writes and lookups.
The next thing to time is sending long results from a thread of low priority.

**200 reports sent at once were all answered,** and equalled PostgreSQL's, in 232 s. There were 383 restarts, and the projection's peak was 2,806 MiB. Nothing here was run on 100 million fills.
