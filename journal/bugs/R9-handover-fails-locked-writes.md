# R9: a planned handover failed every transaction that held a lock

**Found by** the `core` tester, a model.

**How it showed.** After `FOR UPDATE`, `daybook lead` or an orderly restart of the leader gave `40001`, though nobody else wanted the row.

**Cause.** The queue ended with its leader's term, and the projection ended every place when it saw a new term.

**Fix.** The order to stand carries the locks, with what is left of their leases. The heir takes them in only if it wins that very term, when its log ends where the leader's did, so no write can have passed them. A projection keeps its locked places across terms, and a leader that did not inherit one says that it has ended. Nothing is granted during a handover. An order can arrive after the leader has given up and gone on, which [a later fix](R9-late-heir-revives-lock.md) deals with.

**What remains.** Places beyond 8,192 keys in all are not passed on, since the heir takes them in while every writer waits. Waiters ask again, and lose their order.

**Test.** `locks_pass_to_an_heir_with_their_leases_and_are_lost_with_a_leader` in `crates/log/tests/log/queue.rs`, `only_places_with_locks_outlast_a_term` in `crates/projection/src/desk/link/tests.rs`, and the regression `handover_fails_locked_writes`.

**Cost.** The message between replicas has changed.
