# W54: a request passed for a repeat if its argument rounded to the first one's

## Found by

The `statements` tester, a model (statements-5). The fix of W5 caused it, and no release had it.

## How it showed

Insert 2 under an id, widen the column to `numeric`, and insert 1.5 under that id: it was acknowledged, and nothing was written. So was 14:00 on the first request's date.

## Cause

A repeat's arguments were converted to the first try's types by a cast that rounds.

## Fix

A step's record also has the fingerprint of its arguments as they were given, so the same bytes are always a repeat. Any others must have the first try's values, and convert back to what today's schema would make of them.

## Tests

`a_value_that_rounds_to_the_first_is_no_repeat` in `crates/wire/tests/wire/schema_changes.rs`.

## Cost

12 more bytes for a step whose arguments are not spelt as the server prints them, and otherwise one.

## Other ways, and what is left

The tester proposed the round trip for typed arguments only. Text has the same fault, since `2020-01-01 14:00` reads as a date. The round trip alone would refuse the true repeat of such text, hence the second fingerprint. A test had taken ` +7` for a repeat of `007` after the column became text, and now expects `22023`.
