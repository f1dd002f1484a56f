# A cursor reads on after `REVOKE`

**Found by** the `audit` and `record` testers, models (audit-7, record-6).

**How it showed.** A cursor, a held cursor and a portal each gave the whole table after `REVOKE` had returned.

**Cause.** Privileges were checked once, when the query began.

**Fix.** A result carries what its query needs (`session/src/permit.rs`). That is checked against a fresh catalog at each `FETCH` and Execute, and at each
batch of a long result. Relations that only the cursor's own transaction has are left out. The log, the feed and the read log check privileges as
they run, so their cursors fail once the role has lost `SELECT` on anything.

**Test.** `access/fetch_after_revoke` and `access/cursor_outlives_revoke`. `crates/session/tests/session/revocations.rs` crosses ten ways to lose access with six ways to read.

**Cost.** A long result or a cursor now stops when its projection has lost the log for ten seconds. A cursor on a view that is replaced fails unless
its reader may read the view's sources. The rest of the batch in hand still leaves.
Two later fixes changed this: for [allowed queries](S7-allowed-query-cut-off.md), and for [`RETURNING` and receipts](S7-rows-after-revoke.md).
