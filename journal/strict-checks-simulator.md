# Narrowing the simulator's excuses

A review of 0.5.0's tests, by a model, found checks that excused more than a fault can cause. This accounts for each of its rows about `crates/sim`.

| Row | The rule now | What then failed |
|---|---|---|
| Caches get 10 s more | The bound grows only while a cache has no snapshot, has lost it or its lender, or is too full to apply | Nothing. My first rule lacked the full store, which waits for a snapshot |
| Failed fetches | Each failure is judged as it happens. The archive must be out, have erred in that fetch or lack the bytes, and the publisher or lender must have failed it too | Nothing. My first rule missed that a damaged lender gives wrong bytes twice |
| No forks beside caches | Forks strike there too, and leave the snapshots in place | Nothing |
| Witnesses | Each is sound within 10 s, whenever healing leaves no replica broken | With two of five left dead, a stream that named a third's earlier life needed them all. That is the old-disk rule's price, so such runs are not judged |
| Unreached paths | Six are named. Fourteen that at most one seed in 60 reaches are named too, and the 600 seeds may leave out two of those | Nothing: one is left out. By their rates, about one shift of the traces in five will need pinned seeds. My first rule ran up to 3,000 seeds instead, which let 20 go unreached at 600 |
| Stream born lost | Unchanged. K19 is open | |
| False gaps in seeds with SQL | A gap must name a kind of loss that its projection has had in the run, or seal a stream that was born lost | [S57](bugs/S57-power-cut-leaves-gap.md) |
| Lost write | Only a record whose client was waiting when a write to a file of records was spoiled | Nothing |
| A needless `40001` | It needs a changed result, a lock that was granted, or a change of schema under an answered write | [R93](bugs/R93-unrelated-change-conflicts.md) |
| Lost savepoint command | The error must have taken such a command with it, or hidden the reserving of an id. To excuse the next `40001` it needs a run with faults, a cancel or a writer that may conflict. A lost `COMMIT` excuses only a writer | K60, which [R88](bugs/R88-needless-conflicts.md) has since fixed. No reader is excused now |
| `has_revoked`, and a repeat's feed | That role must have lacked `SELECT` on a table during the request | Nothing new. P231's two bugs are now `open-` scenarios, which no shift of the seeds can hide |
| `YD004` | That row is about `tests/outside`. Here it now needs an earlier try that could reserve the id | Nothing |
| `long-proposal-goes-ahead` | Its wait is 5 s again | Nothing |
| `long-entry-crosses-once` | The dropped line held in only 8 of 20 seeds. `silent-lender` always reaches that path | Nothing |
| Crash in a read, claim below the floor, only committed gaps, records below the floor, `YD002` overtaken, `large-answer` | Unchanged. The review found them sound, or by design | |

The rule for `40001` is still wider than the promise in three ways. A cursor's rows count as one result, fetched or not. Any change to a table counts if an error quoted its rows,
or if a write's `YD003` may have stood for such an error. And the model cannot tell whether a lock was really lost.

One check was narrower than its promise. Entry times may be off by a round trip if that is over 100 ms, and seed 370 came to show that. My first rule kept the two longest delays for the rest of the run, as a second review found.
Now a delay counts while it lasts and for the 5 s that a clock is carried, and only between the leader and a majority. That is any majority, not the fastest, since the leader takes any that bears out its own clock.
So one slow follower counts among three replicas, and not among five.

## The two seeds

1115199069456366 was [a lost lock](bugs/R80-lost-lock-taken-again.md), and 1115199069457562 [a spent wait limit](bugs/K56-wait-limit-left-spent.md).
Scenarios can now send SQL, so each is kept in a form that no other change can move.

## Seen in fresh seeds, and not traced

- Four of 6,800 missed the catch-up bound of about 1 s on a full projection: 70003362, which 0.5.0 fails too, 5000100001200, 5000200000152 and 5000100001288. In the first and last, the log had no leader yet.
- In 5000100001011 the disk crashed while the check read a starting projection's store.
