# W68: a true retry that finds an optional lock busy gets `22023`

**Found by** the `retries4` tester, a model.

**How it showed.** A try handled an error under a `NOWAIT` lock and was cut. Retries got `22023` while the lock was busy, and a later one was saved.

**Cause.** `check_is_same_request` takes an unmet refusal for other statements, though a transient error kept the try from it. The fixes of W68 and W70 caused it.

**Test.** The regression `retry_refused_for_busy_lock`.

**Fix.** As the finder proposed: a try that has gone on from more timeouts and refused locks than the one whose error it has missed gets `40001`, and takes nothing back.

**Cost.** Its tries get `40001` for as long as the lock is busy.
