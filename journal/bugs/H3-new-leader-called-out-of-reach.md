# H3: a projection called a new leader out of reach, just after hearing from it

## Found by

The fixer of R7, a model, in the simulator. It came with the fix of H3.

## How it showed

On about one seed in 80 of `lost-candidates`, a leader with a slow disk handed over 0.6 s after its election, and the first commit came late.

## Cause

A new leader holds asks until it is informed. The projection counted its silence from the last leader's last answer. A real one is usually spared by its open connection, which the simulator does not report.

## Fix

A replica's answer that it does not lead counts as a sign that it is in reach.

## Tests

`availability/flaky_scenarios`, which runs 600 seeds of that scenario.

## Cost

A projection that loses a replica just as that is elected complains up to a second later.
