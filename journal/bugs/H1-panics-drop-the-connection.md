# H1: two statements panicked

## Found by

The `stress` tester, a model (stress-14).

## How it showed

A statement that starts with `ON CONFLICT`, and a `SELECT` of 70,000 calls of `current_setting`, each ended the connection with no message.

## Cause

A slice began after its end. A row of settings skipped the binder, and so its limit on columns. `PREPARE` had no limit on its list of types either.

## Fix

The slice is gone. Both lists are refused with `54000`.

## Tests

`any_part_of_a_statement_is_parsed_or_refused` in `crates/query/tests/query/nesting.rs`, and `lists_that_the_protocol_cannot_count_are_refused` in `crates/session/tests/session/shared_threads.rs`.

## Cost

Nothing.
