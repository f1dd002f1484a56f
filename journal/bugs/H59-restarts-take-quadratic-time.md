# H59: a transaction that restarted many counters took quadratic time

**Found by** the timed scripts `oids_wrap` and `used_spaces_stall_projections`, which ran past 300 s. A model traced them.

**Wrong guess.** A busy machine. On a release build each projection had used over 250 s of CPU in its first 290, and neither script had ended after 560 s.

**Cause.** Before each statement that may ask about a sequence, which includes all DDL, the transaction read every counter that it had written. Each `RESTART IDENTITY` leaves the old ones among those.

**Fix.** It reads only those that a column still has.

| CPU for one `TRUNCATE` that restarts 1,024 counters, on a busy machine | In a transaction of 50 | Of 400 |
|---|---|---|
| 0.4.0, release build | 13 ms | 12 ms |
| Before, release build | 28 ms | Not done in 100 s |
| After, debug build | 19 ms | 18 ms |

**Tests.** `schema/used_spaces_stall_projections` now takes 86 s on a debug build. `queries/oids_wrap` has 16,000 such statements, so on a busy debug build it still runs past 300 s.

## `session_memory`

It has another cause, and shows no fault. It passed in 388 s, of which 286 were CPU. A sample of its projection was in parsing and binding queries of 5,000 subqueries, which it prepares one at a time until it is refused.
Each takes 46 ms, against 51 in 0.4.0 and 61 in 0.2.0, and a quarter of the length takes a quarter of the time.
