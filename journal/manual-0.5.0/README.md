# The goals and figures of 0.5.0, as its manual gave them

*The number* is the most transactions a second held for a minute with the slowest 1% of writes within 25 ms and of lookups within 10 ms,
every projection within a second, and nothing failed or wrong. Those are *the limits*. [Benchmarking](../../docs/benchmark.md) describes the load.

Unless said, five log replicas, twelve projections and the load shared one AMD EPYC virtual machine of 32 cores, with 125 GiB, one ext4 disk and default settings.
A synced write took 0.19 ms, or 0.50 after a rest, and a round trip 0.08.
Figures follow *steal*, the share of the cores' time that the host took. Short runs flatter, since they hold no large merge.
`cc6cddd6` had the release's profile-guided build. Other commits named are earlier ones of 0.5.0, in plain builds. The fixes of 0.6.0 [cost about 6%](../promise-check-0.6.0.md#cost). Waits are in ms. No answer was wrong.

A verdict is for the floor, then the target. Rows marked † need three runs, and go by the median. Each heading's page has commands, and the runs of earlier commits. Where they differ, this page has the later figure.

## Speed

[The main job](main-job.md), which also has the cost of policies.

| What | Floor | Target | Figure | Verdict |
|---|---|---|---|---|
| The number † | 60,000 | 150,000 | 80,000 | Met; not tried |
| Five minutes | 80% of it | 95% | 64,000 | Met; not run |
| Request ids, reasons, a foreign key and 3,000 logins † | 70% | 90% | 56,000 | Met, in one run; not run |
| Each dispense reads first | 25,000 | 60,000 | | **Not run** |
| Exponent 1.01 | 80% | 95% | | **Not run** |
| Saturation † | 1.2 times 0.4.0 | 1.6 | 155,000 against 161,000 | **Missed:** recording reads takes cores |
| Lookups meanwhile † | All; 1% within 100 | 10 | All; 22 | Met; missed |
| A projection's CPU for its own transaction | 65% of 0.4.0 | 35% | 81%, saturated on a busy host | **Missed:** sockets and TLS take most |
| Lookups from 1 client, and 64 † | Twice 0.4.0 | Four times | 1.79, 1.67 | **Missed:** each awaits a sync |
| Separate machines: lookups' median † | Two round trips + 3 | + 1 | 6.7 against 6.0 | **Missed,** untraced |
| Separate machines: saturation † | 1.2 times 0.4.0 | 2.4 | 0.90 | **Missed:** each write takes 2.6 ms longer |
| Ten times the network | 50,000, no errors | 300,000 | 50,014 for 30 s | Met; not run |
| Memory | Within the settings | | 2,806 MiB under 200 reports | **Not run** as such |

The number, saturation, lookups and the leader's faults are of the profile-guided build of `cc6cddd6`.

| Transactions a second within the limits | |
|---|---|
| 0.5.0 | 60,000, 80,000 and 80,000 in three turns; no higher rate was tried |
| 0.4.0, in turn with it | 25,000 in two turns of three |
| `baseline` (`3d855d3`), the first build that did the job | Missed at 25,000 |
| PostgreSQL 18 with four standbys, on a tenth of the rows | Missed at 12,000; 18,664 at any wait |

## One failing machine

[Failures and recovery](recovery.md). Runs took seconds, so one target, that a minute which holds the fault meets the limits, was **not run**.
The cut, the followers and the large entry ran at 40,000 a second, where 56,000 is due.

| Fault | Floor | Target | Figure | Verdict |
|---|---|---|---|---|
| Leader killed: longest write † | 0.4.0's | 100 | 24.4 against 23.7 | **Missed,** within the noise; met |
| Leader paused: the same † | 0.4.0's | 100 | 150 against 160 | Met; missed |
| Either: longest lookup of the past | 100 | 25 | 12, 17 | Met; met |
| Leader cut from the projections | 600 | 300 | 307 | Met; missed |
| Follower down or slow, or a node emptied † | 1% within twice the calm | 1.2 times | Up to 1.7 | Met; missed |
| 9,000 clients connect | Longest write 250 | | 2,548 | **Missed:** they share the nodes' cores |
| A 60 MiB entry | No errors; lookups 100 | Writes too | Lookups 945 and 641, writes 715 and 708 | **Missed:** later positions wait for it to be applied |
| The same on a slow link | Crosses 1.3 times | No write fails | 1.05; none failed | Met; met |

## Seven years

[The large runs](../../docs/performance/seven-years.md).

| What | Floor | Target | Figure | Verdict |
|---|---|---|---|---|
| Position, with narrow rows | 1,204,557,310; logs under 2 GB | All written live | 1,220,471,938; 407 MB | Met **in one run of two**; not run |
| With the main job's rows | 60 million within the limits | 200 million | 63 million | Met in one minute of two; not run |
| Archive, snapshots and trimming on † | 85% of the number | 97% | | **Not run** |
| A lost site loses | 10 s | 2 s | Up to 3.4 s | Met; missed |
| Restore | 1.5 copies + 30 s | 30 s at any size | 4.0 s for 515 MB | Met; not run |
| A new cache answers | 10 s | 3 s | 1.6 s | Met; met |
| Nine caches of a fifth, at 25,000 | Exact, no errors | The limits | Exact | Met; missed: a cold start |
| A new log replica counts | Whatever the history | 10 s | 2.4 s | Met; met |
| An old read's record | 40 bytes | 20 | 38.6 | Met; missed |
| `readers()` among 100 million | 2 s | 0.2 s | 0.15 to 1.0 s; some over 25 s once the horizon had moved | **Met only in part**; missed |
| `diff()` of 10 rows in 30 million | 50 | 5 | 6.3 | Met; missed |

## Reports and bulk work

[Beside PostgreSQL](../../docs/performance/reports.md).

| What | Floor | Target | Figure | Verdict |
|---|---|---|---|---|
| Eight reports on 100 million fills | PostgreSQL's time | A third | Only on 10 million | **Not run** |
| Other shapes | Five times its time | Half its CPU | 4 of 40 over | **Missed:** their plans |
| 200 reports at once | All answered | | All, on 10 million | Met |
| The main job beside 20 † | 1% within twice the calm | The limits | Writes 2.7 times, lookups 2.3 | **Missed,** untraced |
| `UPDATE` of 500,000 busy rows | Commits | | 1.8 s | Met |
| 30 million rows in parts | Longest write 250 | The limits | 48 | Met; met |
| An index's rows a second | 570,000 | PostgreSQL's | 1,487,000 | Met; not run |
