# W55: with asyncpg, a true repeat got `0A000` on every try

## Found by

The `statements` tester, a model (statements-3). The fix of W6 caused it, and no release had it.

## How it showed

A transaction that added a column and then had `RETURNING *` could never be repeated. Nor could a lone `SELECT *` before a write, once a column had been added.

## Cause

Under a used id, every statement was described by the schema just before the first try.

## Fix

The new record of W23 has each step's shape. A statement is described by the next step of its shape, and a query that stands alone by today's schema.

## Tests

`a_repeat_is_described_by_the_step_that_will_answer_it` in `crates/wire/tests/wire/schema_changes.rs`.

## Cost

12 bytes for each step that has rows.

## Other ways, and what is left

Trying the schemas before and after the first try fails for a transaction that changes the schema twice.
