# R33: No wait times out while a projection applies a large entry

**Found by** the `promises4` tester, a model.

**How it showed.** Reads with a limit of 100 ms waited up to 2 s behind an insert of 900,000 rows, and up to 7 s on a busy machine.

**Cause.** Only a tick ends waits, and ticks queue behind the apply.

**Fix.** When a tick has to queue, the driver ends the waits that are over by itself, and flushes. So places in the leader's queue are renewed meanwhile too.
Ticks may take only half of the applier's queue, since a full one would stop the driver after 40 s. The script's longest wait is now 0.08 s, on a busy machine.

**Cost.** A wait that used to outlast its limit and succeed now fails at that limit. A commit that waits to be applied then gets `40003`.

**Tests.** `waits_end_at_their_limit_while_a_stretch_is_being_applied` in `crates/projection/src/driver.rs`, `ticks_behind_a_stretch_never_fill_the_queue`, and `limits/apply_stops_wait_limit`.
