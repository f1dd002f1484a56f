# Where the barrier stands

## The problem

The first barrier was decided before a statement ran, from its plan under the applied schema or else from words in its text, and it moved the transaction to the barrier's position.
On real processes that failed in two ways that 0.4.0 does not. A transaction that only read got `40001` if it counted the records twice, asked for two receipts, or read the records after a table that had since changed.
And a view that the transaction had made counted as few as 1 of 50 answered reads.

## The options

A transaction's snapshot is chosen before anyone knows that it will read the records, and lacks their last 200 ms. So one of three promises must give: one snapshot with no `40001`, every answered read, or one position for the whole answer.

| Option | Cost |
|---|---|
| A barrier at each `BEGIN` | Keeps all three, and adds two polls and a commit to every pharmacy's transaction |
| Move the transaction, once | `40001` on every try, for a report that reads a busy table first |
| Stay, and show what had committed | `readers()` leaves out a reader |
| **Stay, and read the records at the barrier's position** | Taken. The reported position can be before some records' `entry` |

The scan of the records passes the barrier, so no way of naming them can miss it, and no write looks up a plan for it. A query on its own, and a transaction's first, pass it early as well, and keep all three promises.
A receipt passes it only if its own query reads the records and names no position. Before, any receipt could cost a commit.

The console reads everything at a position. It now sends its query when it asks for the present, so only a page of records waits for a commit.

## Backups

With every projection killed, a backup had 393 of 400 answered reads, and exited with 0. Failing whenever no projection answers would also fail the last backup before a move, after a clean stop.
So it asks the replicas too: a majority that is sound and holds nothing meets every majority that acknowledged a record.
