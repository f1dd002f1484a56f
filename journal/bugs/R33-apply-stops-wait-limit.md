# R33: No wait times out while a projection applies a large entry

**Found by** the `promises4` tester, a model.

**How it showed.** Reads with a limit of 100 ms waited up to 2 s behind an insert of 900,000 rows, and up to 7 s on a busy machine.

**Cause.** Only a tick ends waits, and ticks queue behind the apply.

**Fix.** None has been tried yet. **It is open,** and [open.md](open.md) has a fix to try.

**Cost.** None.

**Tests.** `limits/apply_stops_wait_limit`, which is expected to fail.
