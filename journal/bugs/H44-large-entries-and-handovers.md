# H44: large entries, handovers and crowds failed others' requests

**Found by** the [last promise check of 0.5.0](../promise-check-0.5.0.md) and by earlier large runs. A reviewer, a model, traced the causes by reading. None had a test.

| Case | It showed as | Cause | Fix | Test |
|---|---|---|---|---|
| K37, a handover | A small write failed on a projection that was fetching a large entry | In a new term it must first apply its new link, which is behind that entry | A planned handover [drains](../../crates/log/large-entries.md#handovers) first | The scenario `handover-drains-large-entry` |
| K37, shedding | The last projection to get a row of 6 MB gave its readers `57P01` | The entry excused staleness only by a timer, and never excused the disk | Both are excused while the projection gains on the entry, or on what that held up | `availability/large_entry_sheds_clients` |
| K37, waits | A projection that shed ended an open transaction | It ended every wait to catch up, 16 times a second | It does so only after half a second with no gain | `availability/shedding_ends_open_transaction` |
| K33 | Beside two busy programs, a report of a fraction of a second had not ended after a minute | Under `SCHED_IDLE` it got 0.15% of the core, whatever locks it held | Reports run at nice 10. It took 9 s | `availability/report_gets_no_core` |
| K38 | Half of a crowd of 900 began TLS within 0.04 s | All their waits ended after the same 3 s | The line's pace follows its length, and a second line comes before the password | `availability/crowd_passes_at_once`, and the turnstile's own |
| K41 | A projection that was far behind began a row again each time that it lost its source | A parcel is of use only when whole | After one such loss, the entry is offered, and gathered in parts. Always offering would cost round trips for each large entry | The scenario `old-long-entry-outlasts-sources` |
| K45 | A small write got `YD003` when syncs turned to 400 ms just at an entry of 60 MB | The slices were sized by the write before, so there were fifteen | There are at most five | `availability/large_entry_on_slow_disks` |

**Not reproduced.** Two scripts tried to stall a small range behind a report that was sorting the tail at idle priority, and the range took 0.11 s at most. So K33's test shows the starved thread, and not a waiter behind it.
Neither the cleanup of 1.2 billion versions nor `scripts/benchmark crowd` was run again.
K44 and K48 were not tried.

## Choices

**Reports keep nice 10.** With none, their threads would share each core equally with the writers'. A holder of a lock is now slowed about tenfold by each busy thread on its core, where it was 340-fold.

**Projections report what they have applied.** A hint of "I am busy" would come too late, since a projection hears of the entry only after it has committed.
The leader cannot ask, since it does not know the cluster's version.

**Proposing before the link is applied** was not built. The new leader's certifier knows no earlier write, so it would refuse the snapshot as too old.

**A large proposal is put off only for half of its own extra time,** so a drain never takes from a client's wait limit.

## Cost

`daybook lead` and a leader's SIGTERM can take 6 s more. A proposal that is put off is sent again whole, about once a second at 60 MB.
Each projection sends the leader ten more small messages a second. One that is really slow keeps its clients beside large entries until it is 5 to 13 s stale.
A record of a read can find 13 MiB ahead of it on a replica's disk, in place of 4.
On an overloaded machine, a login in a crowd of thousands can wait 7 s in place of 3.
Writes are slower beside reports (K63): [an earlier comparison](../report-queue.md#why-writes-waited) had a p99 of 51 ms at nice 10, against 24. It was not measured again.

After an unplanned election, writers still wait for the entry. Its bytes must cross before anything later is applied.

**A backlog of smaller entries.** The `opsfix3` tester, a model, found that a handover waited only for single entries of over 2 MiB. Smaller ones now add up to that: the scenario `handover-drains-backlog`.
Only those from before the drain count, or a steady load would keep moving its end. `daybook lead` now also waits for a projection that is merely far behind.

## A drain that does not finish

A drain lasts 6 s at most, and `availability/handover_beside_entries_of_2mb` has a backlog of 8 s. The handover then went ahead, and the projection shed its client.
A longer drain would only move that edge. So the leader now drops the request, and `daybook lead` names the projection. The scenario is `handover-refuses-overdue-drain`.

The leader decides, since a large entry can come between a command's look and its request. Only with a leader of 0.6.0 does the command look for itself.
It does not repeat its request during a drain: one that crossed the refusal would move the lead after the command had said no.

A stopping leader still goes ahead, and so does an election. A projection that far behind is right to send its clients elsewhere.
