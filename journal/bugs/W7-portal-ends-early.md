# W7: a portal that had failed said that it had no more rows

## Found by

The `edges` and `specs` testers, models (edges-3, specs-3).

## How it showed

After one failed fetch and `ROLLBACK TO`, asyncpg took 100 of 60,000 rows for the whole answer. A portal whose query had failed before a write gave `SELECT 0`.

## Cause

A portal was marked as done before it ran, in two places, and stayed so after an error.

## Fix

A portal is `Failed` while it runs, and only success takes it out of that state. It then gives `55000`. `25P02` is tested first, and takes no rows.

## Tests

`crates/wire/tests/wire/portals.rs`.

## Cost

Nothing.

## Other ways, and what is left

A bound query's error still went to the next write. `W7-write-gets-portals-error.md` has that.
