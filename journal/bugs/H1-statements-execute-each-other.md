# H1: two prepared statements that execute each other aborted the projection

## Found by

A model, while looking for other recursion without a limit.

## How it showed

Parse named `q` as `EXECUTE p`, and `p` as `EXECUTE q`. Running either ended the projection's process, from any role.

## Cause

`PREPARE` takes only queries and writes, but Parse can name any statement, and `EXECUTE` followed names without a limit.

## Fix

`EXECUTE` of a statement that is itself an `EXECUTE` is refused with `0A000`.

## Tests

`statements_cannot_execute_each_other` in `crates/wire/tests/wire/portals.rs`.

## Cost

A chain of such statements that does end is refused too.
