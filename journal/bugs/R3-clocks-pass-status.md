# R3: `status --wait` passed while writes were refused for the clocks

## Found by

A tester, a model. It had no script.

## How it showed

`status --wait` exited with 0 though no write was taken. One wrong clock, which stops writes once another replica is away, was named only at 30 s.

## Cause

The test for a whole cluster asked only for a leader. The warning compared whole seconds from reports taken at different moments.

## Fix

The leader reports whether it can date entries, and `--wait` and `up` require that. It also names each replica whose clock could agree with no majority, from the bounds that it keeps for dating entries. That is from about 200 ms. Delay only widens those bounds, so a busy machine accuses nobody.

## Tests

`a_clock_is_an_outlier_once_it_could_not_agree_with_a_right_one` in `crates/log`, and `one_wrong_clock_is_named_and_clocks_that_stop_writes_leave_the_cluster_not_whole` in `crates/node`.

## Cost

None.

## Other ways, and what is left

One wrong clock is advice, and does not fail `--wait`. Projections' clocks date nothing, and are still named at 30 s.
