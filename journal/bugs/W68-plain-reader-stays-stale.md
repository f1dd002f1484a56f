# W68: plain `BEGIN` readers stay on a failed request's snapshot

**Found by** the `retries4` tester, a model.

**How it showed.** A request under a plain `SET` failed at a query before its write, so its id stayed set. Each later plain `BEGIN` that starts with the same lookup read the failure's snapshot, of every table, and got `22023` at its commit.

**Cause.** `follow` exempts only `READ ONLY`, and cannot tell any other reader from a try. The fix of W68 caused it.

**Test.** The regression `plain_reader_stays_stale`.

**Fix.** The manual has each try set its id. So a transaction whose session has been given an error under that id, and has not set it since, stops following at the first query whose answer differs.
It reads today's state. If it writes after all, it cannot commit past the error (`W70-serial-and-lock-save-failed.md`). The story `stale` in `refusals.txt` checks that.

**Cost.** A retry that does not set its id again, and whose first answers have changed, gets `22023` at its commit in place of the first error.

**What is left.** A reader whose session has itself set the id of another's failed request still reads that snapshot. So does one that sends the failing statement before any query that differs.

**Tried, and not kept.** The finder's mend was to follow a differing answer only after a write, in every transaction. Two ways ran against the 52 certain scripts of `transactions` that set an id. By reading, both let a failed request commit if it branches on today's answer.
Each ends this bug, `retry_fails_after_changed_query`, `odbc_retry_refused` and `retry_refused_for_busy_lock`. Neither ends `retry_refused_after_migration`.

- That mend reopens `repeat_contradicts_itself`.
- Never reading the old snapshot reopens that and `try_sees_no_one_state`.

The readers in `tries.rs` now reject a stale answer in `READ ONLY`, unless a record may answer it. They set the id themselves, so they still allow one without it.
