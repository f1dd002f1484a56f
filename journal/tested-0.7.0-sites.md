# A test of excuses and site labels

A tester, a model, ran a debug build of an early form of `excuse`, and main at `9892564f`. The branch's later fix, for a cluster that has never had a leader, was not in that build.
Outside the drills, each node had its own network namespace, so that links could be cut. A reboot was `kill -9` and the loss of the marker.

## Excuses: what held
No acknowledged write or record of an answered read was lost, and no answer was stale, while the operator's statement was true.

- **212 random rounds,** on three and five replicas, had 58,661 writes and 28,381 reads. The absent replicas were killed, switched off, paused or cut off. Others rebooted, some with an old or empty disk within the allowed minority. The command was killed, repeated, and raced with reboots. In 91 rounds, some survivors were first cut off, so that they lagged. 184 runs succeeded, six of them in two seconds or more on an overloaded machine. The other 28 refused because a quorum already counted.
- **13 races of two opposite excuses,** from two copies of the keys, with log3 between the two sides, lost nothing in 11,500 writes.
- Single runs held for seven replicas, power cuts of all, excusing the other site next, excused replicas that return empty or old, `member replace` before and after, and a restore.
- It refused for an empty disk, an old disk in the same boot, a damaged segment, and a projection, archive or excused replica that was ahead. It refused at cluster version 7, and worked after a rolling upgrade from 0.6.0. It refused 12 kinds of bad input.
- It freed `daybook.reads` in the manual's case of three reboots. With lost rings it waited, and the records came back with the excused.

## What the operator vouches for
With a false statement and no witness to it in reach, three runs lost 87, 53 and 36 writes, as the manual warns. In the two where it was looked at, the returning replicas then stopped, and `verify` showed in one that log1 had kept its entries.
The third run had a truncated segment, and not an old copy. The manual's list ("emptied, replaced, or put back") does not name a file system that has lost data.

## Labels: what held
After a wait for `up`, the drills for one site lost, paused and gone, and for two sites lost, all passed. With the link between two sites cut, the lead moved to the third, a write took 1.3 s, and the lead returned 30.2 s after the mend.
A cut-off projection closed an idle connection after 9.9 s. About 25 bad inputs got clear refusals. During an upgrade from 0.6.0, four commands refused and changed nothing. Member changes and four restores behaved as the manual says.

## What failed
1. `status` does not name `excuse` when the absent replicas are cut off but answer the operator. It says that an election takes a second or two.
2. When the rings are lost, `status` keeps naming an excuse that cannot help. Each run reports success and adds an entry. It also offers one that its own table shows will be refused.
3. After a false excuse, `status` says to start the stopped replicas again, and the manual does not say that they hold the only copies.
4. Both drills fail when pasted, since `status --wait` does not wait for `up &` to write its files. 0.6.0 does the same.
5. Relabelling a preferred site's last replica drops the preference without a word.

## Leads
- Twice, a projection refused a login as stale just after `status --wait` had passed, following a mended cut.
- After the false excuse with a truncated segment, `daybook.reads` still gave `YD003` at the end of the run.
- Gaps appeared in `daybook.reads` in runs where projections rebooted, with no strict record missing. Their stated causes were not read.

## Not tried
Real power cuts that drop unsynced data, full or hung disks, doubled processes, S3, the console, delays between sites, and load above about 100 writes a second.

## Afterwards

[The excuse's own page](excuse.md) says which of these were fixed. The drills now wait for the cluster, and the manual says when a preference ends.
