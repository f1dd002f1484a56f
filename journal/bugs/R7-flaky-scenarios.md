# R7: two scenarios were wrong on other seeds, and an assertion had been deleted

## Found by

The `known` tester, a model.

## How it showed

`polls` failed on one seed in 15, and `lost-candidates` on one in 300. CI ran seed 1 alone.

## Cause

The simulated reader rested, one time in ten, inside the 150 ms that `polls` measures. `lost-candidates` waited for log2 to stand, and another replica sometimes stood first.

## Fix

A scripted `read` with `within=` never rests, and still takes the early path. `kill-candidates` kills whichever replica stands, five times as before. Every limit is unchanged. CI runs each scenario on five seeds. The store's test asserts again that the survey's pause is reached, as before `0f73453`, and the simulator's limit on unreached paths is unchanged.

## Tests

`availability/flaky_scenarios`, and `every_scenario_prints_what_its_script_says`.

## Cost

The scenarios take five times as long.

## Other ways, and what is left

The other seeds also showed a fault of the product: see `H3-new-leader-called-out-of-reach.md`.
