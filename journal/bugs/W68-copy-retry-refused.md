# W68: a retry was refused if its handled error came from a `COPY` with a serial

**Found by** the `retries6` tester, a model. The fix for [a failed request with a serial](W70-serial-and-lock-save-failed.md) had caused it.

**How it showed.** Each retry failed at the same `COPY`, handled that, and got `22023` at its commit.

**Cause.** `COPY` has no shape, and its data and the error's detail hold the new serial.

**Fix.** A `COPY` meets the error of a statement with no shape if it fails by itself at the same place, after the same skips, with the same code and message. That is stricter than the rule for a shape.

**Test.** The regression `copy_with_serial_retry_refused`.

**What is left.** If the cause has gone, the `COPY` is not given the error, and the retry gets `22023`.
