# H2: with a quorum over 263 ms away, no leader lasted

## Found by

The `log` tester, a model (log-4).

## How it showed

After the near peer died, or after a power cut, there was an election each second and no write.

## Cause

A leader's patience came from the least round trip that it had ever had to its nearest peers, even if they were dead, or too few for the quorum that it needed.

## Fix

Its patience, and the waits in an election, now follow the present round trip within which the live peers make a quorum, which may be every replica.

## Tests

The scenario `distant-quorum`, and `availability/leaders_resign_for_ever`.

## Cost

A leader on a congested link resigns later, by up to three seconds. Its followers' timeout is unchanged.

## Other ways, and what is left

Doubling the patience after each term that commits nothing was planned too. No test needed it, and it would slow the recovery from unrelated faults.

The first version took the usual level of each round trip, which a pause of the replica itself can raise to a second. In one random seed of 2,000, it then ignored the new leader for that long, and promise 5's bound was missed. It now takes the least of the last seven samples.
