# H8: idle transactions filled a projection's memory and disk

**Found by** the `store` tester, a model (store-3).

**How it showed.** About 32 sessions, idle after `BEGIN; SELECT 1` while another wrote, took the projection past 3 GiB. Five took its folder from 150 MiB to 855.

**Cause.** A snapshot keeps alive the tail and every file of its moment, and nothing counted them.

**Fix.** Once a second, while it waits for its client, a transaction moves its snapshot to the newest files, at the same position (`store/src/outdated.rs`). If the horizon has passed it and it only reads, it lets go
altogether: its next statement would leave that snapshot anyway. What cannot move, mainly cursors, is counted (`session/src/pins.rs`). Past 2 GiB of tails, or 4 GiB and twice the store in files, the role that keeps most loses its oldest sessions.

**Tests.** `pins.rs` in `crates/session/tests/session`, `a_renewed_snapshot_holds_no_old_file_and_answers_as_before` in `crates/store/tests/store/cleanup.rs`, and the script `idle_transactions_pin_store`.

**Cost.** A session that waits inside a transaction has one more timer. Under heavy writes, many cursors left open at different times can lose their connections.

**What failed.** At first a `SAVEPOINT` under a new request id got `40001` once its transaction had let go, since it looks for the request's record before it leaves the snapshot. A test that compares ten next statements with and without letting go found it.

**What is left.** A running statement's snapshot is bounded only by the threads and the time limit.
