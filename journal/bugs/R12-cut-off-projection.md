# R12: a projection that had lost the log was `serving`

## Found by

The `tools` tester, a model.

## How it showed

It refused every login, while `/health` gave 200 and `status --wait` exited with 0.

## Cause

The state ignored staleness.

## Fix

It is `unavailable` once it is as stale as makes a login ask the log, and at least two seconds stale. Without that floor, a very short `stale_after_ms` would hide a projection whose logins succeed.

## Tests

`a_projection_that_has_lost_the_log_is_unavailable_until_it_is_back` in `crates/cli/tests/cluster/monitoring.rs`, and `operations/cut_off_projection_is_healthy`.

## Cost

While the log is away for over ten seconds, every projection gives 503.

## Other ways, and what is left

`recovering` would have needed no new state, but the fault checker excuses refusals and skips `stale-after` in that one. Its recorder notes `unavailable` as `serving`, so it judges just what it did.
