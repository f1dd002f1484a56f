# H7: a write that waited for a lock committed after its cancel

**Found by** the model that fixed the rest of H7, by reading.

**How it showed.** A write to a locked table was canceled, or its client went. It waited on, and committed when the holder ended.

**Cause.** A write waits at its commit, and no part of a commit looked at the flag.

**Fix.** A cancel ends a wait in the leader's queue, and is checked before a refused proposal is sent again. The connection watches its
socket during that wait. A proposal that has no verdict yet is never given up.

**Test.** `a_cancel_ends_a_commits_wait_for_a_lock` in `crates/session/tests/session/budgets.rs`, and
`a_write_that_waits_for_a_lock_ends_with_its_client` in `crates/wire/tests/wire/stalls.rs`.

**Cost.** A timer for each wait in the queue.
