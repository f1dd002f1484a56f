# A slow projection and busy rows

## The problem

The [third promise check](promise-check-0.5.0-third.md) saw writers on healthy projections reach their wait limit while one projection's link was slow.
A turn holds its row from the grant until the proposal arrives, which is a round trip, and a lock for several. So a slow projection can read and write a busy row only by making everyone wait.

## Options

| Option | Why or why not |
|---|---|
| A shorter lease | Each slow place would still cost its lease, and then lapse. A cluster that is slow everywhere would commit nothing on a busy row |
| Shedding its clients | Exists. It needs four waiting requests, and at that time also ended open transactions that had to catch up |
| The projection reports its round trip | That includes the quorum's, takes half a second or more to rise, and needs a new message |
| The leader times each link, and a slow one gives way | Built, and then [taken out](#why-it-lost). The reminders that a projection already sends show how late an answer arrives, so no message changed |

With it, slow links queue fairly among themselves. The price is that their writers of a row that others keep busy are refused, and that each of their transactions' first lock takes 300 ms more.

Such a writer has a proposal in flight for much of its time, so it would often end in `40003`. A loser now sends none in the last one and a half round trips of its limit, and gets `YD003`.

## Figures

Debug builds on a busy machine, one run each. Four near and three far writers of one row for 12 s, with the far projection hearing the log 0.4 s late.

| Far writers | Build | Near: commits, failures, longest wait | Far: commits, `YD003` |
|---|---|---|---|
| Update | Before | 862, 0, 0.49 s | 27, 0 |
| | After | 1,324, 0, 0.24 s | 3, 6 |
| Lock, then update | Before | 62, 8, 5.02 s | 12, 0 |
| | Giving way alone | 78, 0, 2.55 s | 11, 0 |
| | With the trial of a lock | 1,140, 0, 1.29 s | 3, 6 |

I expected giving way to be enough for locks. But the near writers clear the queue in milliseconds, so the next slow lock always found the row free. Hence the trial.

The outside check has not confirmed this. Three runs of seed 25571 used debug builds and six projections, at a load over 100 on 32 cores. None broke a rule about safety, and all failed on time.
`bystander` was flagged 235 times with the fix, and then in a pair run side by side 304 times without it and 408 with it, of 12,846 and 17,763 checks. Both of that pair failed writes during `calm` too, so they say nothing of the fault.

It also left `availability/slow_projection_keeps_granted_lock`. A granted lock is honoured for its lease, since its client may have been shown the row. That covers a lock taken before the link was seen to be slow,
one on a row that was quiet for the trial, and a transaction's further locks, whose trial would lengthen its first.

## Why it lost

A tester crossed it with other features, in the same scene. One run each, on a busy machine.

| On the far projection | Without it | With it |
|---|---|---|
| Inserts into a table with a serial key, beside near inserts | 16 of 18 committed | 0 of 9. The counter is a busy row |
| Lockers with `lock_timeout` at 1 s | 12 got `55P03` | 2 did, and 6 got `YD003` at 5 s. Each lost turn started the timeout again |
| Lockers with `lock_timeout` at 4 s | Near writers waited for 99% of their time | Still 31%. The timeout's first claim may not wait, so it had no trial |
| `CREATE INDEX`, `ADD CHECK`, `SET NOT NULL`, `CREATE TABLE AS`, `LOCK TABLE` and `TRUNCATE`, beside near writers | Each ended within 2.1 s | All six got `YD003` |
| Six lockers of one row, with both projections 0.3 s away | 19 commits, 3 `YD003` | 13 and 9. The trial was paid for nobody |

Updates that only add to a locked row, an update of 300 rows and `daybook.in_parts` failed there too. Giving way has no bound, so whatever needs one turn never ends, where 0.4.0 ended it.
The first three were mended, but the last two come from the rule itself. Another try should give a slow link a share of the turns, instead of none.

`experiments/slow-projection/give-way.patch` has the mechanism, those three fixes and their scripts.

## One turn at a time

This try was undone too, since [far lockers starved](bugs/H49-slow-lockers-and-long-writes.md). It gave the slow projection a share. Projections report their round trips to the leader. When a slow one's turn ends while a far quicker one waits,
its other claims on those keys stand aside for about 100 ms, and then arrive again in their order. The pause is needed since a writer that was refused as held must pass the queue twice.

At first only the claims on the turn's own keys stood aside. By reading, a slow claim of a whole table could then be passed for ever by its own projection's claims of other rows.
So every later slow claim that conflicts with one that stands aside goes with it.

Debug builds on a busy machine, one run each.

| Far writers | Build | Near: commits, failures, longest wait | Far: commits, failures |
|---|---|---|---|
| 3 lockers, 0.4 s late | Before | 49, 8, 5.02 s | 11, 0 |
| | After | 86, 0, 2.76 s | 11, 0 |
| 24 lockers, 0.125 s late | Before | 20, 8, 5.02 s | 42, 0 |
| | After | 88, 0, 1.07 s | 37, 0 |

## Left open

Near writers no longer fail, but they still wait for each slow turn. `availability/slow_projection_holds_busy_row` and `slow_lockers_fill_the_queue` allow a tenth of their time for that, and they spent 38% and 98%.
A turn of 1 s would have to come under once in 10 s, so the far writers would pass their wait limit, which is why the first try lost.
`slow_projection_keeps_granted_lock` needs a lock to end within 0.3 s, though its lease is 2 s.
