# W53: after `0A000`, the next write took the failed one's id and reason

## Found by

The `statements` tester, a model (statements-1). The fix of W6 caused it, and no release had it.

## How it showed

asyncpg's `prepare()` never retries. The session's next write of the same text, sent with no id, got the failed one's id and reason. It was saved under the wrong reason, or taken for a repeat: acknowledged, and never written.

## Cause

The label was put back for a driver's own retry, which was known by its text alone.

## Fix

No label is ever put back. `session/src/session/retry.rs` remembers the text of each labelled write that failed so, and refuses with `40001` the next write of that text that has no label. The driver has dropped its old statement by then, so the application's own retry succeeds. Other statements in between no longer matter, which deletes the guess at which of them were the driver's.

## Tests

`a_stale_writes_id_and_reason_are_neither_passed_on_nor_dropped` in `crates/wire/tests/wire/schema_changes.rs`. It replaces the test that the label came back.

## Cost

After a schema change, a labelled write outside `BEGIN` fails once on each connection, where the driver used to hide that. A new write of that text with no label can be refused once too.

## Other ways, and what is left

Comparing the arguments cannot tell a retry from a second, equal write. Leaving out the routine's name would stop the retry, but the driver would then keep its stale statement for ever. Letting the retry through would write with no id.
