# Long work must not hold short work

## The problem

An `INSERT ... SELECT` that scanned for 6 s, beside 27 updates a second of the same table, made every writer of that table
wait 5 s and fail. It needed only `SELECT`. The leader refuses a scan for any write into its range, so the statement lost twice
and then took a turn of twice its own length. A turn was the only way for it to commit.

Separately, at a round trip of 50 ms, a short transaction that read a busy row never committed. A turn lasted 100 ms, and
its holder needs two and a half round trips.

## Options

| Option | Why or why not |
|---|---|
| Cap the turn, and nothing else | Others are safe, but an `UPDATE` of six rows by an unindexed column could never commit on a busy table |
| Send the filter to the leader | The leader knows no SQL, has no old rows, and has the one thread that everyone waits for |
| Run the statement again over only the changed rows | Needs every operator to be incremental |
| **Ask each scan about each changed row, on the projection** | Chosen. Everything above a scan is a function of the rows that it gave, so nothing else has to know |

A scan leaves a `Watch` beside its range: its conditions, the columns that the statement takes, and the parameters. A change is
harmless if the scan would give the same for that key before and after. Conditions are used only up to the first that needs
a subquery, an outer row or the session, because that one could raise an error on a row that a later one rejects.

Each pass covers what was written during the one before. Once a pass takes under 5 ms, the transaction claims the
scans' ranges in the [leader's queue](conflict-queue.md), checks the last few entries, and proposes from there. If 32 passes do not get that short, writes are
arriving faster than they can be judged, and it runs again or fails.

A real conflict still earns a place in the queue if the run takes under 100 ms. I first meant to allow 25 ms. But a bulk change of 2 MiB
meets real conflicts in most runs beside the main job, and would then never commit. A longer run gets no place, and fails
with a hint after the wait limit.

A lease's allowance for the network is three times the median of the last nine waits for a commit point, and at least 100 ms.
That wait is a trip to the leader and one from it to a quorum. A holder needs at most two of them, wherever the leader is.
A mean would let one election lengthen every lease for a second.

## What I missed at first

- Checking a million point reads in the last pass would hold others for as long as a short scan. With more reads than new
  entries, it now looks the written keys up among the reads.
- `diff` looked like the way to list the changed rows. It leaves out a row that was written again with the same bytes, which
  a scan that reads `_position` would notice. And a cursor over the tail passes every version in its range, not only the new ones.
- A load of more than 16,384 child rows sends only hashes of its later parents, so any update of one refused it, and the long
  turn had hidden that. Those reads are revalidated in the same way.

- The hint named `INSERT ... SELECT ... AS OF` and `LOCK TABLE` before either existed, and its test only looked for the words.
  The test now follows both pieces of advice.

## An insert from the past

The binder looks tables up in the past's catalog, and the target's rules come from today's. The query runs on a bare snapshot,
so it records no read. The parser takes `AS OF` out of the text, so nobody knows which table it stood behind. A subquery in
`ON CONFLICT` or `RETURNING` could mean either time, and is refused. A position that has expired is not refused until the
run, since a repeat under a request id must still be told that its first try committed.

## Where the passes stop shortening

Beside 60,000 writes a second on 10 million rows, everything committed in under 9 s. Beside 90,000, the six-row `UPDATE` took 15.5 s and `SET NOT NULL` 11.9, and `ADD FOREIGN KEY`
was still running after 52 s, when the load ended. It committed 4 s later. No other writer waited over 125 ms.

I did not profile it. A pass reads each changed row twice by key, on one thread, and the times look like passes that barely gain on the writers. The first scan is
parallel and the passes are not, so splitting them by range is the next thing to try. A rebased `fills + 1` also changes no column that the test uses, and could be dismissed more cheaply.
