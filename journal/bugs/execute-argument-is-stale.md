# An argument of `EXECUTE` read a stale state

**Found by** seed 1000000021001668, which overflowed the checker's stack: a projection under repair asked for a checkpoint of no entries.

**How it showed.** On a lagging projection, `EXECUTE p (daybook.request_succeeded('r'))` gave NULL after the request had been acknowledged.

**Cause.** Arguments can name no table, so they were computed on whatever the projection had applied. But the `daybook.` functions read it too.

**Fix.** If an argument calls any function of the host's, it waits for a fresh snapshot (`session/src/session/bind.rs`).

**Test.** `an_argument_of_execute_sees_every_acknowledged_write` in `crates/session/tests/session/tokens.rs`.

**Cost.** A thread and a round trip, also for a function that reads only the session.

**Since replaced** by the fix of [W183](W183-numbers-saved-for-names.md).
