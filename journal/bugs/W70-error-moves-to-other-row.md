# W70: A retry got another row's error

**Found by** the `last4` tester, a model.

**How it showed.** A try drew a serial, skipped a busy lock, and handled `23505` for key 1. Its retry got the lock, inserted the free key 99, and was told that key 1 exists.

**Cause.** The fix for [a failed request with a serial](W70-serial-and-lock-save-failed.md) gave a standing error to any later statement of the same shape.

**Fix.** That fix is undone. A client that skips what "already exists" would lose the row, and the old bug stayed in another form anyway.

**Cost.** `serial_and_lock_save_failed` is open again.

**Tests.** `transactions/error_moves_to_other_row`.
