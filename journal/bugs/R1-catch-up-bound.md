# R1: promise 5's bound is missed far away, and after a large entry

This bug is still open.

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

`availability/distant_catch_up_overruns` still fails: 1.4 to 1.7 s against 1.3 to 1.4 s, in one run on a very busy machine. So does `availability/catch_up_bound_large_entry`.

## What failed, and what is left

Using the ping's round trip for the fetch's timeouts too broke the bound in a random seed: a fault had delayed the ping, and the fetch then waited over a second for a stream that was lost.

Not tried: faster growth of the budget, moving a stream's goal while it runs, and taking the waits out of `A`.
