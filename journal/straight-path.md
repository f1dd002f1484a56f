# A straight path for prepared requests

**Problem.** Serving clients was the largest cost of a saturated cluster: 68 of 147 µs for each transaction. [Making the one path cheaper](cheap-path.md) had saved 9% of its instructions and no measurable time.
A trial of a second path had saved 30% of serving, but it skipped memory accounting, request ids and the checks for poolers. [The session's guide](../crates/session/README.md) describes what was built.

## What becomes of a proposal that does not commit

The run is freed before its verdict comes, so the general path must start again from the client's messages.

| Option | Why, or why not |
|---|---|
| Keep the run, and carry on with it | Freeing it while it is in the cache is much of the point |
| Run again on the newest snapshot, as the trial did | The refusal is forgotten. A loser on a busy row would lose once more before it queued, a round trip later |
| **Run again on the same snapshot, and hand it the refusal** | Chosen. It costs one more run, and from there conflicts, lost leaders and wait limits go as they always did |

A refusal can be handed to any run, since nothing is sent. So safety does not depend on the two runs being equal. A doubt cannot be handed over in that way: a cancel during the second run would say that nothing was written.
So after a doubt no statement runs, and every error becomes `40003`.

The shadow uses the same handover, with a stand-in for the leader. It is therefore the whole general path, from the bytes on, and no model of it.

## What it gains

`14e838bc` against `384f7767`, in turn, three times each. Both were plain release builds on 32 AMD EPYC cores, with 5 log replicas, 12 projections and 300,000 prescriptions. Runs took 6 to 10 s. No answer was wrong. Stolen cores are in brackets.

| | Before | After |
|---|---|---|
| Acknowledged at saturation, thousands a second | 129 (0.3), 123 (0.5), 132 (0.3) | 144 (0.2), 146 (0.1), 129 (1.0) |
| A projection's µs for each own write, at 60,000 | 133, 135, 129 | 126, 125, 121 |
| With the lookups | 177, 180, 174 | 173, 169, 169 |
| With request ids, reasons and a foreign key too | 212, 222, 214 | 203, 203, 203 |
| All projections' µs a transaction, at 25,000 | 390, 398, 404 | 406, 391, 385 |
| The median write then, ms | 3.52 (0.6), 3.59 (0.4), 4.16 (1.2) | 3.95 (0.8), 3.37 (0.2), 4.28 (1.7) |

```sh
scripts/benchmark --preload 300000 --rates 250000 --seconds 8 ladder
scripts/benchmark --preload 300000 --rates 60000 --seconds 6 serving
scripts/benchmark --preload 300000 --rates 25000 --seconds 10 cost
```

So the ceiling rose by **12%** in the median, and a write costs 6% less at 60,000. At 25,000 there is **no measurable gain**. The trial had raised the ceiling by 13 to 24%.
In one saturated run, a projection counted 86,439 straight requests, and none that was refused or left halfway.

Three changes are in those figures, and were not timed apart:

| Change | By callgrind, with `experiments/cheap-path/count` |
|---|---|
| The straight path | 74,800 instructions in a transaction's connection, and then 67,300 |
| Each write lexed its whole text, to count parameters for an `AS OF` that it did not have | That was 5,900 of the 67,300 |
| Each turn of a connection prefetched all of the general path's state. Each wait now asks only for its own | That was 2,900 of them, for an estimated 19 kB a turn |

**Wrong guess:** that sharing `Work`, `Job` and `Attempt::perform` would keep nearly all of the trial's 30%. The trial built no `Work`, `Attempt` or `Effect`, and had its own loop for reading and sending.
How much of the difference is due to that, and how much to the lighter load at which this was timed, was not measured.

## What is left

In four saturated projections, the threads that serve clients and links had 72% of the samples. Of that, 25 points were the kernel's, with 11 in `sendto`. Copying had 4.5, and no other function had 2.
By callgrind, the largest copies are of `Order`, `Effect` and `Call`, which are passed by value. Removing them is the next step, and was not tried.

**Lookups do not take the straight path.** One takes 61,400 instructions in its connection. About 46,600 are its arguments, the query, its record, its rows and TLS, which any path needs. So a straight one could save a quarter at the very most, and by the writes' figures nearer a tenth.
It would also have to wait for its record and, in the present, for a commit point, so it could not be one pass. A pooler's statements, `RETURNING` and identity columns stay on the general path too.

## Tests

`transactions/drivers_take_straight_path` sends 200 transactions from each of three drivers. In one run, 200 of pgbench's pipelines went straight, 200 of JDBC's batches, and 194 of psycopg's pipelines, which prepares a statement only after five uses.

Each bug below was planted by itself, and the fixed SQL seeds were run in order.

| Bug | Seeds | Caught by |
|---|--:|---|
| The reason is left out of the entry | 3 | The shadow: another proposal |
| An update of no rows gets no record | 3 | The shadow: other records |
| The position is not reported | 3 | The shadow: other replies |
| A proposal in doubt runs again | 60 | The model: it committed, but its client was told that it had failed |

The shadow sees only requests that commit on the straight path. A tester, a model, found two faults in those that do not. After a cancel and a refusal, a later `COMMIT` got the tag `ROLLBACK` in place of `40001`.
And after a doubt the next request had the same job numbers, from which random values are drawn, though no statement that draws any was seen to go straight. Both are fixed.
