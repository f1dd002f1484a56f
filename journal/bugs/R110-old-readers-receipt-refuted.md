# R110: true receipts of 0.5.0 for the read log failed their replay

**Found by** the `trailfix2` tester, a model.

**How it showed.** Receipts of `readers()` and of two refusals' texts were refuted, though both answers were right.

**Cause.** The new rules of [S54](S54-bare-password-recorded.md) and [S66](S66-fetch-error-hides-reader.md) apply as records are shown, and were too wide. They took in `CREATE TABEL`, and a table named `receipt`.

**Fix.** Both are narrowed: a misspelt object is no role, and a receipt is `daybook.receipt`.

**Left.** A receipt whose answer those rules do change fails, with the hint at corrections. Nothing replays it by 0.5.0's rules.
That was weighed and not built. It would keep a second sieve, with each omission of [S49](S49-readers-omits-reader.md), only to confirm an answer that left a reader out.

**In 0.7.0** such a receipt is *unproven*: the command fails, and does not call it false. That takes a position before cluster version 8, and a question in `receipt/corrections.rs`.
A forger gains only the word. Nothing passes, the hashes, position and horizon are checked first, and any other question or later position is still refuted.
Calling every mismatch before version 8 unproven was simpler, but would have excused every forged receipt of seven years of rows.

**Test.** `read_log/old_readers_receipt_refuted`, and `crates/cli/tests/cluster/old_readers.rs`.
