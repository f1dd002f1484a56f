# H6: idle row locks stalled the leader, and filled its queue

**Found by** the `txn` and `stress` testers, both models.

**How it showed.** 16,384 idle `FOR UPDATE` locks got a sound leader voted out. With 262,144, each write took up to a second, and nobody else could lock or queue.

**Cause.** Every 10 ms, the leader walked every span of every claim that had passed its lease, to see whether anyone waited. A full queue refused newcomers and never ended an idle holder, and one transaction could fill it.

**Fix.** A claim is looked at once when its lease ends, and again only when a waiter for it arrives. A large place that ends stops holding at once, and is taken out of the lines a claim at a time. Small claims have room that large ones cannot take. A full queue ends its largest idle holder. One transaction may lock half of the queue, and then gets `54000`. Long keys count for more. There is no cap for each role: the leader knows no roles, and ending idle holders does the same job.

**Test.** `idle_locks_are_not_looked_at_until_they_are_wanted` and `a_full_queue_takes_small_claims_and_ends_idle_holders_for_large_ones` in `crates/log/tests/log/queue.rs`, `a_transaction_that_locks_too_much_is_refused_and_keeps_what_it_had` in `crates/session/tests/session/locks.rs`, and the regressions `idle_locks_stall_leader` and `idle_row_locks`.

**Cost.** A transaction may lock 131,072 rows. A lock past its lease can be lost though nobody wants its row, once 262,144 rows are locked.
