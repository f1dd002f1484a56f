# R24: a lone write got `40001`, because an earlier one of that text had got `0A000`

**Found by** the `promises2` tester, a model. The fix of W53 had caused it.

**How it showed.** An insert with other arguments and no label was refused, 40 statements later.

**Cause.** The guard against a driver's own retry went by the text alone.

**Fix.** A retry has the same arguments, so a write passes if one has the same type and another value. An equal write passes too if the failed statement had never been used, and so was
not in a driver's cache, and its request has been saved on another connection since.

**Test.** `a_stale_writes_id_and_reason_are_neither_passed_on_nor_dropped` in `crates/wire/tests/wire/schema_changes.rs`, and the regressions `plain_write_gets_40001` and
`label_taken_by_next_write`, which allows no `40001` again. It has failed since `S22-own-retry-writes-twice.md` took that exception away.

**Cost.** Any other equal write is still refused once: its messages are those of a retry.

**What is left.** A driver also retries a statement that goes stale between its Describe and its first Execute. If a stalled try of the same request then commits within that retry's
round trip, the retry passes for a new write.
