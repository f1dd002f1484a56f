# H19: a projection that found damage while its syncs stalled froze

**Found by** the `ledger` tester, a model.

**How it showed.** A lookup with a wait limit of 1 s hung for 11 s, and `/health` did not answer.

**Cause.** Emptying the store, and installing a copy, held the feed's lock through their syncs. The tick that ends waits takes that lock.

**Fix.** Both mark the feed as held and let go of its lock. A held feed applies nothing, as for a full store.

**Tests.** `ticks_go_on_while_a_repair_waits_for_the_disk` in `crates/projection/tests/recovery.rs`, and the script `damage_on_stalled_disk_freezes`.

**Cost.** Entries that arrive meanwhile are fetched again.
