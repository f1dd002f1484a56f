# Site labels, feeds and the preferred leader

**Problem.** A model's review ran 0.6.0 in three regions. No node knew where it was. So nothing warned of three replicas in one site, three of four remote projections fed from another region,
and the lead stayed wherever it landed, which in the far region made writes five times as slow. Another review saw all of 48 projections feed from one follower when they were short of CPU.

## Where the labels live

They are in the signed roster, which already reaches every node and survives restarts. No quorum reads them.

| Option | Why not |
|---|---|
| In each node's settings | Nodes could disagree, and `status` could not place a node that is down |
| In the log | Log replicas do not apply it, and a label could not change while writes are stopped |
| A field of each member, packed behind its address as a cache's size is | Lists are compared member by member, so a new label would look like a rival's new machine. The preference belongs to no member |
| A table of the roster's own (built) | |

A roster is sent without field names, so 0.6.0 cannot skip a new field. One with no sites keeps its bytes and its signature, and one with sites is sent behind a generation of zero.
The first label is refused until some node reports cluster version 8. A restore keeps no labels, since its machines are new, and says so.

## The preferred leader

The hard part is not to fight the rules that already move the lead. Each condition on the heir is there because, without it, one of those rules sends the lead back.

| Planted rule | What happens | First caught by the seed numbered |
|---|---|--:|
| The heir may reach fewer projections (`site-heir-may-reach-fewer`) | It gets the lead, and gives it back for reach | 2 |
| The heir may be slow (`site-heir-may-be-slow`) | Its followers vote it out | 8 |
| A fault does not restart the 30 s (`site-health-outlasts-fault`) | A site that flickers gets the lead | 22 |
| The wait never grows (`site-wait-never-grows`) | A site that fails as leader takes the lead every 30 s | 1 |

A leader that has given way hides its round trip for ten minutes, so that its successor is not judged slow beside it. That would have kept the lead from a site with one replica for ten minutes after a link was mended.
So the leader judges such an heir by the least round trip that it ever told of, provided that its link to the leader is as quick as ever.

`lead --prefer` does not move the lead at once. That would have been a second way to choose an heir, and `daybook lead log1` already is one.

**What the simulator found.** A site that returned after 36 s caused an election, in 1 of 150 seeds. Its replica's clock had gained 0.3 s on the leader's, so it took a prompt message for a late one, and convinced another follower that the leader was silent.
The comparison now allows for drift. The rule was in 0.6.0, and no seed had cut a replica off for so long.

## Feeds

A projection's home is a follower of its own site, dealt out in turn, or the leader if that is the site's only replica. It goes back there after a fault, with the waits that it had before.

The herd came from one rule: a projection that found its source late probed all the others, and took the first answer. All projections saw the same first answer. Now each has an order of its own, by site, then sparing the leader,
then in a rotation. Its first choice is taken at once. Any other waits 10 ms for a better one, or 60 ms if it is in another site.

In the simulator, 48 projections and their followers are paused at random for ten seconds. These are the feeds of the busiest replica, for three seeds:

| Rule | Nine tenths of the time, at most | The most |
|---|---|---|
| The first answer wins (`site-first-answer-wins`) | 18, 18, 20 | 19, 20, 22 |
| An order for each projection (built) | 17, 16, 16 | 18, 18, 17 |

Those shares are even by construction, but nothing held a projection back from a crowded follower that alone answers.
On a machine with a load of over 200 on 32 cores, `availability/feeds_crowd_one_follower` sampled the busiest replica twenty times. 0.6.0 had a median of 21 and a peak of 36.
This build had a median of 15.5 and a peak of 42, and seven samples over 18. So the herd dispersed sooner, and could still form.

**Fresh seeds that fail.** A run from 9000001000000 that was cut short found four. In 9000001000045 and 9000001000155 the busiest replica has 20 and 19 feeds for a tenth of the time.
In 9000001000004 and 9000001000015 a site's replicas are slow for 36 s. Its projection tries them and leaves again until its wait has grown, and so stays on a far source for longer than the 11 s that the check allows. A projection with a far source now tries its own site every 8 s at least.

### By load

From cluster version 8, the answer to a probe counts the replica's other feeds. A replica is crowded at the share that it would have with one follower away, which is 16 for 48 projections.

| Option | Verdict |
|---|---|
| Take the replica with the fewest feeds | Not built. Projections that leave a source together are all told the same counts, and would make a new herd |
| The replica turns down a feed past its share | Not built. It gives an exact limit, but by then the projection has ended a feed that may only have been late |
| The replica holds a place for each probe | Not built. A probe goes to every replica, so each would hold its places for the same few projections |
| **Keep each projection's own order, and put crowded replicas last** | Chosen. A crowded one is taken after 480 ms, in which a late source mostly catches up, or after 60 ms if the connection has broken |

The cost is that wait, for the feeds that find no room when two followers fall silent at once. With eight projections or fewer, or three replicas, none is ever crowded.

The 400 seeds from 9000001000000 all pass, and 51 of them have the crowd. They include the two above that had failed for it.
`availability/feeds_crowd_one_follower` ran once, on a release build with a load of about 180. The busiest replica had 14 to 20 feeds, and over 18 in two samples of twenty, which is just within its limit.

## Three regions on real processes

`tests/faults/runner.py --regions` delays each packet between regions, and records 300 requests a second. These are single runs of a debug build with 5 + 3 nodes, and give the longest time in which a spared site committed nothing.

| The machine's load | Power is lost | One link breaks | Cut off | The record |
|---|---|---|---|---|
| About 40, before feeds knew their sites | 0.36 s | 1.0 s | 0.41 s | 7,864 operations, and no violation |
| About 250, beside the 53 nodes of the script above | 1.3 s | 4.1 s | 1.2 s | **Failed** two rules about time: 29 entries were dated over 25 ms outside their requests, and 5 waits passed their limits by over a second. No write was lost, and no answer was wrong |

## Bytes between regions

`tests/faults/wide_bytes.py` counts whole packets, with 12 projections and 3,000 writes a second. **A wrong guess:** 0.6.0 was expected to have eight of its twelve feeds cross regions. At a load of about 40 it had at most two, and 1,180 to 1,380 bytes for each entry.
A busy projection finds a far source late, and then leaves it for the first to answer, which is near. What remains is the replicas' own traffic, which labels do not change.

This build could be run only at a load of over 250, where it carried 500 to 770 entries a second, with four feeds across regions and 3,600 to 5,900 bytes for each entry. The replicas' pings do not fall with the rate, so that cannot be compared.
**Half of 0.6.0's bytes has not been shown.** Both builds need a quiet machine.

## A run with twelve projections

`runner.py --regions --faults regions go_home --seconds 0 --durations 12` ran once on a debug build of a78f7832, beside other tests. It failed `catch-up` in 4 of 36 cases: the three that it printed took 1.2 to 1.5 s after a region returned, against a bound of about 1.0.
No other rule in the last 25 lines of its output was broken, and those include the answers and their order. The lines above them were not kept. It was not traced.
