# H1: a statement waited on the thread that serves every session

## Found by

The `access` tester, a model (access-1).

## How it showed

`EXECUTE p(daybook.checkpoint())`, from a role with no grants, hung a projection until it was killed. So did the same call in a check, or in a subquery that gave an `UPDATE` its key.

## Cause

`EXECUTE` evaluated its arguments in place. The test for a short write left out checks, and the conditions that give its key. Nothing stopped a blocking function on a shared thread, which was the thread that it waited for.

## Fix

Each run has a `Budget` (`session/src/budget.rs`) with its pace, deadline, cancel flag and memory. Whatever may block asks it first, and at a brief pace is declined: a query or an argument then runs again on its own thread. The test for a short write covers every condition, and checks that may block.

## Tests

`crates/session/tests/session/shared_threads.rs`.

## Cost

A write by a key that comes from a subquery gets a thread of its own.

## Other ways, and what is left

A write cannot be declined halfway, so if the test for a short one ever misses a case, it fails with `XX000` and does not hang. Checks that are only slow, such as patterns, still run in place: moving them would take their tables out of the queue for busy rows.
