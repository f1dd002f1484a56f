# A repeated `DROP ROLE IF EXISTS` returns at once

**Found by** the `audit` and `record` testers, models (audit-4, record-2).

**How it showed.** The second try returned in a millisecond, and the role then logged in on a cut-off projection. So did a repeated change of read log mode.

**Cause.** The wait was asked for only where the statement changed something.

**Fix.** The kind of statement decides, in one place. Replacing a view waits too, since it may narrow it.

**Test.** `access/repeated_drop_role_returns_early` and `access/second_drop_role_does_not_wait`, and
`crates/session/tests/session/revocations.rs`.

**Cost.** Every `ALTER ROLE ... SET` and replacement of a view takes ten seconds while a projection is down. A plain `DROP ROLE` that fails
with "does not exist" still does not wait: it reports no success.
