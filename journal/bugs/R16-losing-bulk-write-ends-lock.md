# R16: a bulk write that loses a conflict ends a lock between its rows

**Found by** the `avail6` tester, a model. 0.3.0 has it too.

**How it shows.** An update of 2,000 even rows loses on a counter in another table. A client that has held three odd rows past their lease gets `40001`. Nothing is lost, and its retry is safe.

**Cause, by reading.** `Attempts::queue` claims the loser's reads and writes, and past 1,536 joins neighbours into ranges. Those are claimed for reading, so the leader cannot tell them from a scan.

**Fix.** A brief claim's range [passes a lock](../mending.md#the-claims) if it only reads, and reads are no longer joined with writes. Two others were considered:

- A mark on joined spans changes a message within one cluster version. The loser would also have to spare the taken rows and claim again, or run unprotected for as long as the lock is held.
- Sparing without a mark needs the exact reads checked against each taken range, and costs every large loser a round trip. It covers neither late locks nor more than 2,048. The same step for writes [caused starvation](R16-bulk-write-starves-behind-batches.md), which is worse than this bug.

**Test.** `transactions/losing_bulk_write_ends_lock`, which shows it only if a statement loses a race.
