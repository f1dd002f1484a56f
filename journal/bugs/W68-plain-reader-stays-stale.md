# W68: plain `BEGIN` readers stay on a failed request's snapshot

**Found by** the `retries4` tester, a model.

**How it showed.** A request under a plain `SET` failed at a query before its write, so its id stayed set. Each later plain `BEGIN` that starts with the same lookup read the failure's snapshot, of every table, and got `22023` at its commit.

**Cause.** `follow` exempts only `READ ONLY`, and cannot tell any other reader from a try. The fix of W68 caused it.

**Test.** The regression `plain_reader_stays_stale`.

**Open.** The finder's mend: follow a differing answer only after a write. A try could then branch on today's answer, pass the error by, and commit.

**Tried, and not kept.** Two ways ran against the 52 certain scripts of `transactions` that set an id. By reading, both let a failed request commit if it branches on today's answer.
Each ends this bug, `retry_fails_after_changed_query`, `odbc_retry_refused` and `retry_refused_for_busy_lock`. Neither ends `retry_refused_after_migration`.

- That mend reopens `repeat_contradicts_itself`.
- Never reading the old snapshot reopens that and `try_sees_no_one_state`.

The readers in `tries.rs` now reject a stale answer in `READ ONLY`, unless a record may answer it. They still allow this bug.
