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

## The script had a race of its own, and was replaced

`portal_ends_early` failed once after the fix, on a busy machine. With its client starved of the processor it failed 41 times in 96, and each time the
read log had no `57014`. So the fetch had finished before the cancel came, and asyncpg threw its rows away.
On a release build of `41c00ba`, a probe after the fetch agreed: all 4 failures in 40 runs had a sound transaction, so the server had
finished the fetch, and all 36 passes had a canceled one. Half of those runs used a lighter query. The fetch now meets a row that
takes 20 s, so it cannot finish first. The verdict is as it was, and 0.3.0 still fails it.
