# W7: a portal answered under settings made after it was opened

## Found by

The `specs` tester, a model (specs-1).

## How it showed

Two asyncpg cursors, opened under two values of `daybook.as_of_position`, both gave the later one's rows. The person and the time zone moved too.

## Cause

Bind kept only the call. The query started at its first Execute, with that moment's settings.

## Fix

A query's call carries the settings of its Bind. Only its time limits, request id and reason are those of the moment that it starts.

## Tests

`a_portal_keeps_the_settings_of_its_bind` in `crates/wire/tests/wire/portals.rs`.

## Cost

Nothing.

## Other ways, and what is left

Starting bound queries before each `SET` would have given their errors to the `SET`.
