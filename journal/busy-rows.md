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

Not built: handing the next turn the uncommitted row, which would lift the round-trip bound for every
shape, but lets a projection compute on entries that may never commit.

## Figures

`experiments/busy-rows/run`: 3 log replicas, 3 projections, 100 connections on each for five seconds,
debug builds on a shared machine at load 50 to 70, one run each. Totals are transactions done.

| Shape | Before | After | Longest wait, after |
|---|---|---|---|
| `UPDATE ... RETURNING n` | 1,236 | 28,718 | 153 ms |
| Insert a child and update its parent | not measured | 153,199 | 38 ms |
| `BEGIN; SELECT n; UPDATE; COMMIT`, in one piece | 1,397 | 1,239 | 1.3 s |
| The same, waiting for each result | 388, and 52,162 `40001` | 328, and 42,992 `40001` | 56 ms |

There was no other error. A writer of another row waited 5 to 9 ms on average meanwhile. The last
shape's `40001` is right: the client has seen a value that then changed. The third shape's wait is the
queue's length times the round trip, so by arithmetic some 1,200 connections would reach the wait
limit here, and get `40001`.
