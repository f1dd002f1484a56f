# R24: a repeated JDBC batch of many requests saved a write twice

**Found by** the `retries3` tester, a model. The second fix of R24 had caused it.

**How it showed.** 60 requests and their repeats left one row too many.

**Cause.** A batch's length was counted from each `COMMIT`, but JDBC counts from its last Sync. A part of a long batch then passed for a short one, after which other writes were let through.

**Fix.** That rule for short batches is undone: after the repeat of several statements, any write may be the rest. Counting from the Sync would have mended this script, but not a client that cuts a short batch by itself. The length is now counted from the Sync too, for a part with one write.

**Test.** `nothing_that_a_batch_may_hold_lets_its_rest_through`, which refuses again all that it once did, `commands_and_earlier_transactions_count_toward_the_length_of_a_batch`, and the regression `batch_of_requests_twice`.

**Cost.** `repeat_blocks_later_writes` is open again.
