# Fewer messages to witnesses

**Problem.** A record of a read took up to ten messages. In a profile of a projection that only read, they took over a third of its thread.
[Two](witness-speed.md) [earlier](gathering.md) trials had sent to only three witnesses, and were dropped because that needs a rule for a dead one, and leaves no slack.

**Result.** A small gain: about 4% more lookups a second, and at 110,000 writes a second their slowest 1% fell by about a tenth. The lookups' median there rose by 0.3 ms.
Lookups at saturation are 1.05 times 0.6.0's, which **misses** the floor of 1.25.

## The design

The witnesses that were not in the last majority are *spares*. They get every chunk, but together, once in 5 ms. That one timer is also the rule for a dead witness:
a spare's acknowledgement then completes the majority, and the silent one becomes a spare. Each record still reaches all five, and one that comes after a pause goes to all at once.
What counts as safe has not changed, so the model check needs no new state. The simulator runs the same agent.

Apart from that, while eight records or more are out, the next ones wait until they are half as many, or for 1 ms. Proposals have the same rule.

| Option | Why, or why not |
|---|---|
| Two fixed witnesses get chunks once eight are waiting | It gained more in a trial: writes at 110,000 went from 8.2 / 22.6 ms to 7.2 / 15.5. But it has no bound in time, and could wait for the farthest sites |
| Send to the spares only when a chunk is late | Under load half of the chunks take 3 ms, so it would fire all the time, or else too late |
| An acknowledgement does not wake the sending task | No gain in the main job, and 12% fewer lookups |

## Measurements

All 17 nodes and the load shared a 32-core AMD EPYC virtual machine, with 300,000 prescriptions. Runs took 2 to 8 s, and no answer was wrong in the main job's.
Waits are median / slowest 1% in ms. Both changes were switched off and on together, in one build.

| | 0.6.0 | Off | On |
|---|---|---|---|
| Thousands of lookups a second, from 32 clients on each of 12 projections | 122, 122, 115, 120 | 124, 120 | 123, 128, 123, 130, 128, 131 |
| Writes at 110,000 | | 7.66 / 18.7, 7.52 / 17.6 | 7.52 / 17.3, 7.18 / 14.9 |
| Lookups meanwhile | | 3.8 / 8, 3.7 / 8 | 4.1 / 8, 4.0 / 8 |
| Packets for each transaction meanwhile | | 3.3 | 3.1 |
| Thousands of transactions a second at saturation | 104.5, 130.5, 132 | | 130.5, 160.5, 161 |

The host took 2.2 to 2.5 cores in the first pair at saturation, and none in the others. It also spoilt two of 0.6.0's runs of lookups, which gave 78 and 80.
Saturation is 1.23 times 0.6.0's, most of it from [the writers' turns](writers-turns.md).

**Wrong guess:** that the two gains would add up. In a trial on another machine, gathering alone took lookups from 119,000 to 133,000, and I expected the spares to add as much again.
