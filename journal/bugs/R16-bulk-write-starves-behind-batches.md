# R16: a bulk write starved beside more than 2,048 busy row locks

**Found by** the `avail6` tester, a model. [The fix for late and numerous locks](R16-joined-claim-ends-lock.md) caused it.

**How it showed.** Six clients each locked 1,000 rows for under a second, again and again. An update of all 6,000 got `YD003` at any wait limit.

**Cause.** After a full denial, `claim_writes` waited for the named rows alone and then gave its turn away. The lockers came back and filled the next denial.

**Fix.** It gives way once. If a second full denial has holders of its rows, it claims all its rows, less the named ones that it can spare, and keeps the claim for the proposal.
Beyond the named rows it claims for reading too, so the leader ends overdue locks there. A claim only keeps others out of the way, so a stronger one cannot change what commits.

**Rejected.** Claiming those ranges only for writing: an idle lock beyond the named rows would send the writer to the back every time, and the batches would keep it from ever being named.

**Cost.** This undoes a part of the earlier fix. A write that meets holders of its rows in two full denials can end an overdue lock between its rows, beyond the second list, as in 0.4.0. Other writers of those ranges wait for it.
It waits three times (for one row, for the named rows, for all), so batches that each last over about a third of its wait limit can still give it `YD003`.

**Tests.** `a_bulk_write_gets_its_turn_among_batches_and_ends_an_idle_lock_beyond_them`, and `transactions/bulk_write_starves_behind_batches`.
