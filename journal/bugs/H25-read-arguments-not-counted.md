# H25: what text arguments were read as was outside every limit

## Found by

The `statements` tester, a model (statements-4). The fix of W5 caused it, and no release had it.

## How it showed

Each update with a 1 MB `int[]` as untyped text kept 14 MiB. One transaction reached 2.5 GB with no refusal.

## Cause

Arguments were counted before the plan read them, and the reading is kept with the call.

## Fix

A transaction is charged for the reading once its statement has run. A query that is left unfinished, as a cursor's is, claims it for as long as it lasts.

## Tests

`text_arguments_count_as_what_they_are_read_as` in `crates/wire/tests/wire/portals.rs`, for both.

## Cost

Nothing.

## Other ways, and what is left

The reading cannot be dropped, since the read log and the request's record use it. A second reading, after a change of type during the transaction, is not charged.
