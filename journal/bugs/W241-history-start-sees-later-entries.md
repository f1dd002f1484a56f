# W241: later entries decide whether a time may start `history()`

**Found by** a tester, a model, in 0.6.0.

**How it shows.** `history('t', time) AS OF POSITION p`, with a time up to 5 s after that of `p`, gives rows. Once another entry has committed before that time, it gets `YD001` for good.

**Cause.** The time was looked up in the whole store, and the result was capped at `p` only for a time up to `now()`.

**Fix.** It is always capped. The other lookups of a time were read for the same fault: a condition on `_time` is capped already, and `AS OF TIME` chooses the position itself.

**Test.** `history/history_start_ignores_later_entries`.
