# Mending a large write

## The problem

An `UPDATE` of 500,000 rows got `YD003` beside 150 small writes a second. Any change to one of its rows made it run again whole, and nobody waits for a run of over 100 ms.
Two open bugs were near it: a loser's joined claim ended locks between its rows (R16), and a loser with a lock of its own never waited for its turn (H37).

## Options

| Option | Why or why not |
|---|---|
| Hold writers for a whole new run | `LOCK TABLE` did that: 1.4 s for this statement, and without limit for a slow one |
| Let the leader rebase each row | It knows only `column + constant`, and no filter or index |
| Keep each row's writes beside its key | Memory for every row, to use a few. Cascades and traded unique values would each need a rule |
| Run the transcript again, with each large statement's writes remembered | The most general. But other scans in the transaction would run again in every pass |
| **Run the statement on the changed rows alone, before and after, and swap the writes** | Chosen |

The changed rows are shown through the transaction's reader, so the planner and the executor know nothing of it. The reader's estimates are of those rows, so plans start from them.

Whether a swap is sound is tested on keys: the changed rows' work and the rest must neither read nor write what the other writes. Anything else makes the run again, as before.
One read was not recorded, and had to be: a foreign key's look at a parent that the transaction has itself written. Mending can take that write back.
Writes that later ones replaced count too: see [W169](bugs/W169-mending-forgets-passing-writes.md).

## The claims

R16 had had three patches, all in how a claim is cut. The rule changed instead: **a brief claim's range, if it only reads, passes a lock.** It needs the row unwritten for a moment, and not the
holder gone. A holder that comes to commit waits that moment. Reads and writes are no longer joined into one range, so a large loser claims its writes as any large write does, and waits for them even if it has locks.
No message changed. Under a leader of 0.4.0, such a range still waits for a lock, and ends an overdue one.

I first meant to claim writes and then reads, in two steps. Two large writes would then each hold the first and deadlock on the second.

## Figures

At `e033a9a1`, an ordinary release build on 32 cores of an AMD EPYC, with under 1% steal, five log replicas and ext4. The sync time was not taken. Three projections, and one run each.

```sh
scripts/benchmark --projections 3 --preload 1000 --rates '150 10000' --seconds 12 bulk-update
```

| Small writes of its rows, a second | The `UPDATE` of 500,000 rows committed in | The longest small write |
|---|---|---|
| 150 | 1,240 ms | 395 ms |
| 10,000 | 1,785 ms | 541 ms |

That meets the floor. No small write failed, and the sums were exact.

## Left as it is

- A changed row of a joined table makes the run again. Tracing it to the rows that used it needs each join to be incremental.
- A statement that draws values cannot say what it wrote for a row. In parts it needs no mending, since a short run can queue.
- A rebased update of a busy row, in the same transaction, counts as a read of that row.
