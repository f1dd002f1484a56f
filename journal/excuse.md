# Excusing absent replicas

## The problem

A rebooted replica does not count until a quorum has confirmed it. So with a site of two replicas down, one clean reboot stopped all writes, and after ten seconds all reads.
A review of 0.6.0, by a model, ran exactly that. The only remedy was `member replace --disk-is-lost`, which throws away two good disks.

## The options

| Option | Result |
|---|---|
| Trust a rebooted majority | It loses a commit. `TrustTheRebooted` in the model |
| A counter kept elsewhere, which shows that a disk is not old | It would have to cover every acknowledged write, so it is another replica. Projections and archives lag: they can expose an old disk, but not rule one out |
| Replace the absent with blank disks | It works, and assumes the same thing as an excuse. But it discards the only disks that could prove the assumption wrong, and the refill takes hours |
| **The operator vouches for the running processes** | Chosen. It discards nothing, and the log records who was left out and why |
| Leave a silent site out automatically | Not built here. It needs no operator, but helps only if the site went first |

The operator names the running replicas' processes. Each keeps that statement in memory only, and answers given under it by all of them stand for "every replica".
That is the review's rule, and the sections below explain four additions.

## What the model found

The rule went into `crates/log/tests/model` before any code. The review's own model had passed it. **The project's model did not,** because its leaders may also send only part of their log.

| Failure | The shortest story, among three replicas | The addition |
|---|---|---|
| `AbstainBeforeMajority` | log2 reboots, and answers the leader log1 while unconfirmed. That promises not to count without log1's new entry. log1 is cut off and excused, and log2 and log3 commit. Later log3 gets an old disk and takes that entry from log1, which commits it by log2's stale promise | Such an answer counts only if it was given after a majority held the entry, as a pledge does. It costs one more round trip, only when some disk is still filling |
| `ExcuseOutlastsReturn` | The same promise is made after the excuse, to an excused leader. A replaced process then wins by the excuse | Following a leader that is not vouched for ends the excuse |
| `ExcuseOutlastsReplacement` | A vouched process is replaced but keeps running. Its successor is confirmed and elects with the excused, while the old leader commits with the old process | A leader that names a successor ends the excuse |

The review's model finds the first too, once its appends may be partial. Honouring the promise at the voter would not have been enough, since a second reboot forgets it.

The review's three wrong rules are all found:

| Wrong rule | Found within |
|---|---|
| It names replicas, not processes | Three replicas, with an election, a reboot and a lost disk |
| It is false | The same |
| Answers from before it count | Five replicas with two leaders. The search starts eight steps in, since from the start it had not finished after five minutes |

The real rule holds in every state of these bounds:

| Replicas | Bounds, besides one excuse | States |
|---|---|--:|
| 3 | A write, an election, a reboot and a lost disk | 2.2 million |
| 3 | An election, a reboot and a doubled process | 2.7 million |
| 3 | Two elections, a power cut of all, and a second excuse | 109,000 |
| 3 | Two elections and a lost disk | 175,000 |
| 3 | An election, two reboots and a lost disk | 3.4 million |
| 5 | A write, an election and a lost disk. The second leader does nothing | 4.6 million |
| 5 | Two leaders, one of which has named an old disk | 143,000 |

It also holds in 40,000 random runs of five, with up to three excuses. The model gives an excuse to all its replicas in one step. The simulator gives it to one at a time.

## Witnesses

The review proposed that a recovery take the excused as heard, with lost rings. Two things differ.

- **The excuse names each witness's life.** Otherwise a replica could come back with an old disk after the excuse, and its short copy would seal the stream.
- **It never causes a gap.** If the excused and the rings that are known to be lost are a majority, the recovery waits. The records may still exist in the absent site.

An excuse helps only streams that were open when it was given. The fourth addition makes that exact: it names the end of the best log, and holds for no log without it.

## What the simulator found

| Failure | Cause | Fix |
|---|---|---|
| A fresh read over all keys missed the excuse's key | The leader wrote the key without telling its certifier, which then called an early read unchanged | It tells the certifier |
| `daybook.reads` stayed blocked after the excuse | A stream's opening had waited through the outage, and committed afterwards with lives that had ended | An opening is dropped if an excuse has come since it was drawn up. A first try read that outside the transaction, and was not enough, since the proposal was sent again without being run again |
| No leader, even with every replica back | To save time, a candidate asked again for votes that were given before the excuse. Each repeated vote made the voter refuse other candidates for a moment, and so for ever | It does not ask again. The next pre-vote comes within 550 ms |
| No leader, with most disks taken for blank | An excuse had elected a cluster's first leader. A disk that missed that election looks like one installed again | An excuse is refused until there has been a leader |

The last came up three times in a first campaign, which was stopped after 11,000 seeds. Six more of its seeds left a gap in the read log that the check did not allow.
The four that were traced had a [stream that was born lost](stream-born-lost.md), which the check had missed: it overlooked the lives of a replaced process that started again, and a replica that was doubled when the stream opened.
The check now counts both, and all six pass, though other changes may have altered their traces. It allows a gap for more streams than before, and still never for one that an answer relied on.

The second campaign ran 20,000 fresh seeds from 60228118086027, on a release build, with the first of those two changes to the check. They made 56 simulated hours, with 81,924 excuses and 24,648 commits that needed one.
None lost a commit or a record, or missed a bound on waiting. **One failed another check.** In seed 60228118100401, a leader's clock jumped 315 ms while its links were clogged.
Its first reading of a restarted peer's clock had spent 300 ms in the clog, and so bore out the wrong time. No excuse was in use then.

The later promise costs a new cluster one more round, which changes every seed's trace. Fixed seed 9000000000038 then put 20 feeds on one replica, where its check allows 18.
Those two failures held the command back until [feeds went by load](site-labels.md#by-load) and [the check of entry times](#the-check-of-entry-times) was mended.

The third campaign ran 20,000 fresh seeds from 60242399069067, on a release build with both mends and the final rules. **All passed.** They made 56 simulated hours, with 82,323 excuses and 24,275 commits that needed one.

| Planted in the simulator | Seeds until it was caught |
|---|--:|
| `excuse-names-seats` | 26 |
| `excuse-is-false` | 7 |
| `excuse-not-recorded` | 6 |
| `excuse-hears-too-few-witnesses` | 1 |

An excuse that names witnesses by their replicas was missed by 45 seconds of seeds, so it is planted in the witnesses' own model. Counting old answers is planted only in the log's model.

## The check of entry times

The manual allows an entry's time to be off by 100 ms, or by a round trip to the other clocks if that is longer. The leader's only reading had taken 300 ms, so the system kept its promise. The check counted slow links and not clogs, so it was the one to mend.

| Option | Verdict |
|---|---|
| Ignore a reading that took long | A cluster on slow links could date nothing |
| Allow a clog's length for five seconds after it, as for a slow link | Clogs are common and last seconds, so the check would often be blind |
| Allow the round trip that the leader reports | The system would set its own limit |
| **The lesser of those two** | Chosen. The simulator measures how long a clog kept a message between the leader and that peer, and the allowance ends at the leader's next prompt reading |

That seed's trace has since changed, and passes under either check. So a test in `crates/sim/src/check/clocks.rs` stages its story. The old check fails it, with an entry 297 ms off after a round trip of 417 ms.

## A second reading

A model that had not written the change read the rule, and found no fault in it. It added one case that the log's model had not been given: a replica that has lost its `vote` file, and whose vote an excuse then lets count.
The real rule holds there, since such a replica goes on from its ceiling. Taking the term from the log instead is caught.

It also judged the wider check of streams that are born lost, and kept it, for these reasons.

- The promise holds while only a minority of the rings is old, empty, damaged or doubled. A replica is in that minority while an open stream names a life that it has lost.
  The check allows a gap only if a majority of the stream's own replicas was lost or doubled at the moment when it opened. That is past the promise, by the same test that limits the simulator's faults.
- A replaced process's lives are on a disk that does not come back, so they are lost even while it runs. The earlier check took them off its list at each restart, which was a mistake.
- Doubles alone never make that majority, since the faults keep them to a minority.
- The allowance still ends once an answer relies on the stream, and no stream may be sealed without an answered read's record.

## Two fixed seeds with SQL

The extra round changed their traces too, and two then met a refusal that the check did not know. Neither has an excuse in it, and in both the system acts as it was designed to.

| Seed | What happened | What the check now allows |
|---|---|---|
| 2000000000000031 | A repeat was denied its rows, since the horizon had passed the rows that their policy looked up. The manual did not list that case, and now does | That denial, only under a policy with lookups and only once the horizon has passed the first try |
| 1000000000000198 | An `AS OF` result waited 1.2 s for its batch's `COMMIT`, and the horizon passed it. The client got `40003`, as the manual says | That error, only for such a result, after such a wait, in a request that has committed |

## On real processes

In one run of the patch's drill, on a debug build and a busy machine, the cluster had been stopped for 12 s. From the command's start, it returned after 300 ms,
a write after 364 ms, and a query of `daybook.reads` after 433 ms. The lost site's ports refused connections.

The final code was run once in each of two ways, as a release build of 5 + 2 nodes, with a load of 80 on 32 cores. The cluster had been stopped for 12 s.
One client wrote and queried `daybook.reads` on the first projection, and then on the second, each time on a new connection. The times are from the command's start.

| The two absent replicas | The command returned | The first write | All four requests |
|---|--:|--:|--:|
| Were killed | 0.30 s | 0.36 s | 0.53 s |
| Were paused, and so silent | 0.91 s | 1.10 s | 1.70 s |

## The advice of `status`

A tester, a model, found that `status` named the command where it could not help. Each log replica now reports whether its disk is known to be old, and whether an open stream names a ring that it has lost.
With too many old disks, the command is not offered. With too many lost rings, `status` says that the absent replicas may have the only copies of some records.
The command only warns of that, since the reports do not show which replicas each stream names.

## A bad last write

A tester, a model, lost an acknowledged write with one flipped bit ([W248](bugs/W248-excuse-trusts-dropped-write.md)). The replica took the damaged frame for a torn one, and the excuse trusted its disk.

| Option | Verdict |
|---|---|
| Warn, and go on | The loss would still be the default |
| Always refuse | A power cut under load can tear a write, and that is when the command is needed |
| Record each sync's end in a second place | It would tell the two cases apart, but costs every commit another sync |
| **Refuse, unless the operator names the replica with `--accept-torn`** | Chosen. It only makes the command refuse more, so the quorum rule stays as the model and the campaign checked it |
| Have a returning replica keep what it discards | Not built. It cuts its log at the first conflict, which may come before it has seen the excuse. An excused leader also has uncommitted entries after a true excuse, so a warning would often be false |

The bad bytes cannot serve as the note, since the next append overwrites them. The marker cannot either, since a reboot erases it. So the note is a file.
The log's note holds an incarnation, and ends when the log names that. So nothing has to be written when the replica has caught up.

Files are reused, so stale bytes after the last frame are normal. A bad frame of the log is known by its file's salt or by the hash that it follows.
One of a ring is known by its number and its ring's name, or by its checksum once those are put right. One flipped bit cannot hide both signs.

## What was left out

- The command cannot see an old disk after a reboot if no projection or archive is ahead of it. Nothing can.
- `status` cannot tell that a replica exited because an excuse was false. Its advice for any stopped log replica says to keep the folder in that case.
- A replica remembers that its disk was empty or old only until its machine reboots. Keeping that on the disk would need a new file, and an old copy would lack it anyway.
