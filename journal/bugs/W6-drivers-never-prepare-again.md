# W6: drivers never prepared a stale statement again

## Found by

The `edges` and `reports` testers, models (edges-9, reports-3).

## How it showed

After `ADD COLUMN`, a cached `SELECT *` got `0A000` for as long as its connection lived. Under a request id, the error became that id's outcome.

## Cause

Drivers know the error by its routine field, `RevalidateCachedQuery`, which was never sent. It was treated as any other error of a statement.

## Fix

The field is sent. The error is confirmed on a fresh snapshot, and is not recorded. It uses up the id and the reason. At first they were put back if the same statement came next, which was wrong: see `W53-stale-writes-label-passes-on.md`.

## Tests

`a_stale_writes_id_and_reason_are_neither_passed_on_nor_dropped` in `crates/wire/tests/wire/schema_changes.rs`.

## Cost

This error does not keep an earlier, stalled try of the same request from committing.

## Other ways, and what is left

The error is known by its code and message. A field in `SqlError` would have changed the stored form of errors.
