# W68: a true retry that failed in the same way by itself was refused

**Found by** the `retries7` tester, a model.

**How it showed.** A third try with the client's own timestamp in its failing row got `22023` for good. So did a retry whose `COPY` with a serial had been rolled back.

**Cause.** A statement with other values met a stored error only after another answer had differed, and a `COPY` only in one of the two checks. The first came with a fix of W70.

**Fix.** A statement of the same shape, at the same place, that fails with the same code and message has met the error. Both checks use one function.

**Cost.** None known.

**Tests.** `transactions/third_try_with_own_time_refused` and `copy_retry_refused_after_rollback`.
