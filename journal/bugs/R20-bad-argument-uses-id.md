# R20: an unreadable text argument used up its request id

## Found by

The `statements` tester, a model (statements-7). The fix of W5 caused it, and no release had it.

## How it showed

`x` for an integer gave `22P02`, and the corrected request under the same id gave `22023`.

## Cause

Reading text had moved from Bind into the run, whose errors are outcomes.

## Fix

An error in reading an argument is confirmed, and not recorded.

## Tests

`an_unreadable_argument_leaves_its_id_free` in `crates/wire/tests/wire/schema_changes.rs`.

## Cost

Nothing.

## Other ways, and what is left

Keeping it as an outcome would fence off a stalled try. But that try has the same text, so it could commit only under another schema, as after any error at Parse. The manual, 0.3.0 and a bad binary argument all leave the id free, so the format of an argument should not decide it.
