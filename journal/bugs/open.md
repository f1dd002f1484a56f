# Bugs that are still open

[The known issues](../../docs/known-issues.md) list them all, and [`open.txt`](../../tests/regressions/open.txt) their scripts. This page has what was tried. For the others, nothing was.

| Bug | What was tried |
|---|---|
| W11, a lone replica's stale folder | After a reboot no fix is possible. `status` and `up` say so |
| H44, H47, H48, H63, H67, H68, R81, R83, R91, R125, R128 | Each is what a fix left. Its file has the reason |
| S103 | S99 and S101 each narrowed what a monitor sees. This is what they left, and a tester, a model, found it. Showing no alias at all would end the kind |
| H43 | Designs were weighed, and none was built |
| R131 | [The traced causes](R131-checks-and-a-late-ping.md) are fixed. [The last campaigns](../fresh-seeds-0.7.0.md) list the seeds that are still open. Four of the release's 20,000 with SQL fail, and no check was changed for them. Seed 60228118100401 of [the excuse](../excuse.md) failed the check of entry times |
| R150 | Nothing. [Its file](R150-trims-by-replaced-settings.md) says what would help |
| R151 | Nothing. Each list would have to be matched to the key that signed it, at every level of a chain |
| R152 | Nothing. It was found by reading the examples |
| R153, R154, R155 | Nothing. [The release's seeds](../fresh-seeds-0.7.0.md#the-releases-campaign) found them after the code was frozen. R153 and R154 are in 0.6.0 too |
| R143 | Nothing. It is in 0.6.0 too. Storing a digest of the rows that were looked up would end it, and the simulator's allowance for it |
| R144, R145, R146 | Nothing |
| R147 | Nothing. [Its file](R147-synced-read-waits-for-claim.md) weighs refusing clients until the claim has committed. It can fail `stale-after` in a storm, whose rule was left strict |
| R142 | They are the price of [running the request again](../straight-path.md) |
| H49, a slow projection's rows | [Two ways](../slow-projection.md) of making it give way failed its own writers, and were taken out |
| R87, a rerun at `COMMIT` | Queueing it failed ordinary commits, and was undone |
| R85, a feed that names a dropped table | A fix stopped the feed's parts from joining up, and was undone |
| R107 | Moving the transaction to the named position gave readers `40001`, and was undone |
| R120, R121 | They are the price of fixing a wrong answer of the past, and [labels behind a pooler](../pooled-labels.md) |
| R1, catching up after a large entry | No program can meet it |
| R6, four replicas after a power cut | No fix keeps the first promise |

With no script that fails:

- In [the first run past a billion entries](../large-runs.md), a projection sent its clients away for a second. Two locks that can cause that are mended, and others like them remain.
- `readers()` of a record younger than the horizon timed out [among 100 million reads](../large-runs.md). The cause is only read from the code.
- [Four timed scripts failed once each](../release-0.7.0.md#the-timed-scripts-that-failed) at the release of 0.7.0, and were not traced.
- On crowded machines, two timed scripts failed once each: `used_spaces_stall_projections`, which [did not recur](../timed-scripts.md), and `upgrade_sleeps_after_outage`, at 8.6 s against 8.
- No ageing run has passed. A projection's memory levels off near 1 GB once its cache is full, which is over twice its live heap. [The journal](../ageing.md#memory) has the trace, and two trials against a log replica's peak at each trim.
- The simulator runs with the later flushes of a burst switched off, since `third-failure` otherwise does not reach its cleanup. It still allows `XX001` from a projection after a repair of one file, and `YD003` at a `FETCH`.
- In a trial of `waits_for_hung_archive` with every full projection killed, the cache stayed on the hanging archive for over a minute, in one run of four. That was not traced. The script itself kills only the publisher, and passed eight runs of eight.
- `mending_stalls_both_archives` can fail on a busy machine. [It waits for about a thousand requests in a row](../mending-short-parts.md).
- Promise 5's bound was missed twice in six healings of a saturated link: see the `promises5` tester in [the leads](../leads.md). [Two seeds that missed it](two-seeds-missed-catch-up.md) are traced. About one fresh seed in 1,700 did before R149 was fixed, mostly with caches. None of the release's 20,000 did, but only 300 of those had caches.
- [R8](R8-old-leads.md) and the [first](../promise-check-0.6.0-first.md#leads), [second](../promise-check-0.6.0-second.md#leads), [third](../promise-check-0.6.0-third.md#leads) and [last](../promise-check-0.6.0.md#leads) checks list faults that were seen once, and each bug's own file says what its fix leaves.
