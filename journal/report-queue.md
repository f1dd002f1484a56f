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
