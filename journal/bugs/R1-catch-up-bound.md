# R1: promise 5's bound is missed far away, and after a large entry

The case of one large entry is still open, and no program can meet it.

## Found by

The `promises` tester, a model (promises-4), and a model that read the journal and the manual (known-11).

## How it showed

At 120 ms and 25,000 writes a second, a paused projection took about 2.0 s against a bound of 1.5 s. One entry of 60 MB at 200 Mbit/s took 2.6 s against 1.2 s.

## Cause

A fetch spends round trips before it is at speed: one to hear the commit point, two at the least budget, and one for each growth by half. The bound allows a second for all of them.

The bound counts entries. 60 MB need 2.4 s at 200 Mbit/s, whatever the program does. So that case can be met only if `A` includes the wait for the bytes, which makes the bound restate the time taken. It needs a bound in bytes.

## What was done

Three needless waits are gone:

- A projection no longer takes its own pause for its source's silence.
- A fetch no longer leaves a distant source whose first answer comes a moment after another's.
- The round trip of the first ping sets the first budget.

In the simulator, 16 MB took 0.99 s in place of 1.10 s at 120 ms, and 2.03 s in place of 2.19 s at 250 ms. The scenario `distant-catch-up` holds the first to the bound.

A trace of real processes at 120 ms then showed three more:

- The log closed a paused projection's connections, and opening new ones took 0.5 s. It now keeps them for about ten seconds.
- The fetch's first round was at the least budget. It now starts from the projection's own round trip to the log.
- The budget needed five rounds to go from 1 MB to 2.6 MB. It now follows the rate of its bursts, and reaches 4 MB in one.

`A` no longer counts waits for the log, which makes the bound stricter. It counts applying, and pauses while the store is full or fetched entries are at hand.

In two runs of `availability/distant_catch_up_overruns`, backlogs of 33,000 to 84,000 entries took 0.55 to 0.70 s, against bounds of 1.1 to 1.2 s. Before, about 80,000 took 1.9 to 2.1 s. Both were debug builds on a busy machine. With the fetch's changes alone, 30,000 to 48,000 took 1.1 to 1.3 s.

## Tests

The second part of `distant-catch-up`, `a_projection_that_has_stood_still_keeps_its_connection` in `crates/cluster/tests/network.rs`, `only_its_own_pauses_lower_the_rate` in `crates/projection/src/feed/rate.rs`, and `availability/distant_catch_up_overruns`.

## Why one large entry cannot meet the bound

The script's 60 MB are random, so any program must bring them all over a link of 25 MB a second, which takes 2.4 s. The projection cannot be current without them. `B` is a few entries, and `A` is what the projection can apply, so the bound does not grow as the link narrows, while that time does. `availability/catch_up_bound_large_entry` stays an expected failure. In the same way, no projection can be current sooner than a round trip after a cut heals.

The manual has a further bound in bytes and round trips, which the scenario `catch-up-in-bytes` checks. That is no fix. Its first draft had ten round trips, and the scenario needed up to twelve.

## Cost

On a long path, a fetch can overshoot once by up to four times its last burst. If a proxy drops only what a projection sends, that projection redials after 3 s, where it took 1.5 s.

## What failed, and what is left

Using the ping's round trip for the fetch's timeouts too broke the bound in a random seed: a fault had delayed the ping, and the fetch then waited over a second for a stream that was lost.

After a cut of over 1.5 s the connections are new, which costs five round trips before the first pull. Real TCP's slow start comes on top. So a distant projection can still miss the bound then; that was not measured. The handshake cannot be shortened, since every release must keep its steps.

Not tried: moving a stream's goal while it runs.
