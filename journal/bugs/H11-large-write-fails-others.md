# H11: one large write makes small requests fail

**Found by** the `known` tester, a model.

**How it shows.** On links of 200 Mbit/s, a commit of 60 MB takes 8.7 s. A one-row insert and a fresh read on the same projection get `YD003`. In that run, those on the other projection waited and succeeded.

**Cause.** The entry travels whole and in order over three hops, of 2.4 s each: to the leader, to its followers, and to the projections. Whatever is behind it waits, and only its sender gets more time.

**What was considered.** More time for those behind it would break the promise of the wait limit. Sending it to the leader on the bulk lane would still leave 4.8 s of the 5. The body must reach a quorum and the projections before it takes a position, which needs new messages, and memory with a bound, on every node.

**Fix.** [Parts, named by offset](../large-entries.md#parts-named-by-offset). Requests still fail if one link alone needs more than their wait limit.

**Test.** The regression `large_write_fails_others`.
