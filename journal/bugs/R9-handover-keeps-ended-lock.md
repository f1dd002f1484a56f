# R9: A lock that was given back outlived a handover

**Found by** the `core4` tester, a model.

**How it showed.** After `daybook lead`, `FOR UPDATE NOWAIT` got `55P03` for a row that nobody held, for a second or more. The fix that passes locks on caused it.

**Cause.** The note that left the place went to the old leader, after it had sent its list. The heir waited for a second of silence.

**Fix.** A projection remembers the locks that it left in the last one to two seconds, and leaves them again in the next term.

**Cost.** None.

**Tests.** `the_next_leader_is_told_of_a_lock_that_was_left_just_before_its_term`, and `transactions/handover_keeps_ended_lock`.
