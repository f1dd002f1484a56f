# R9: A lost lock came back with an heir that woke late

**Found by** the `core4` tester, a model.

**How it showed.** The heir was paused as its order went out. The old leader carried on, ended A's lock, and granted B's `LOCK TABLE`. The heir woke and led with the old list, so A wrote under B's lock. B got `40001`, so no data was wrong. The fix that passes locks on caused it.

**Cause.** An order stays good until the log grows. That fix barred further locks for the places in it, but not their ending, or grants to others.

**Fix.** A leader that gives up a handover with locks appends an empty entry, and its queue waits until a later entry than the order's has committed. No majority would then elect that heir. This replaces the bar.

**Cost.** One entry for each such handover.

**Tests.** `an_heir_that_wakes_late_cannot_bring_back_a_lock_that_has_ended`, and `transactions/late_heir_revives_lock`.
