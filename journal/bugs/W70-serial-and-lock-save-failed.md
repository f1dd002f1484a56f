# W70: a failed request is saved after a refused lock, if its statement uses a serial

**Found by** the `retries4` tester, a model.

**How it showed.** The request got `23505`. Its next try got a lock that the first had skipped, was not given the error, and was saved.

**Cause.** A refusal was matched by its place or by its values. The lock moves the one and the serial changes the other. 0.3.0 has it too.

**Test.** The regression `serial_and_lock_save_failed`.

**Fix.** A try that has followed gets the error at a statement of the same shape, if that comes later than the failing one did and is the try's first of that shape.

**What is left, by reading.** The statement is still missed if it comes earlier, as when only the later try is refused the lock, or if it is the second of its shape. Neither can be told from a statement that succeeded before.

**Undone, so it is open.** The match by shape [gave the error to another row](W70-error-moves-to-other-row.md). The `last4` tester, a model, also showed that it missed the second statement of a shape: `transactions/second_of_shape_saved`.
