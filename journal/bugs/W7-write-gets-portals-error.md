# W7: a write got the error of an unrelated portal

## Found by

The `specs` tester, a model (specs-3).

## How it showed

With an asyncpg cursor open on a query that divides by zero, an insert into another table failed with `22012`.

## Cause

A bound query starts before the next write, so that it does not see it, and its error went to whatever was running.

## Fix

The error is confirmed, recorded in the read log, and kept in the portal for its first fetch. The failed query stays among the transaction's steps, as one under a savepoint does, so a later run must give the same error. A write in a failed transaction no longer spoils bound portals either.

## Tests

`a_portal_stays_failed_wherever_its_error_came` and `a_write_commits_beside_a_failed_portal_that_is_never_read` in `crates/wire/tests/wire/portals.rs`.

## Cost

Nothing.

## Other ways, and what is left

Under a request id the write still gets the error, since an error must be the request's outcome before it leaves. So it does for a timeout, a cancel or a limit, which may have spoilt the transaction's run.
