# W7: a portal over `EXECUTE` saw later settings and writes

## Found by

The `statements` tester, a model (statements-6).

## How it showed

An asyncpg cursor over `EXECUTE q` counted other rows after a later `SET LOCAL daybook.as_of_position`, or a later insert.

## Cause

`EXECUTE` is a command, and only queries kept the settings of their Bind and started before a write.

## Fix

`Session::names_query` looks through `EXECUTE`, and the settings pass to the inner call and its arguments. From the tester's leads, a portal now also goes by a description of its statement that is sent after its Bind.

## Tests

`a_portal_over_execute_is_one_over_its_query` in `crates/wire/tests/wire/portals.rs`, and `a_portal_goes_by_a_description_that_comes_after_its_bind` in `schema_changes.rs`.

## Cost

Nothing.

## Other ways, and what is left

It was not compared with PostgreSQL. The manual's rule for portals decided.
