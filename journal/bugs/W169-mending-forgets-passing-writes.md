# W169: a mended write deletes or blanks another's row, or commits with an old position

**Found by** the `core` tester, a model. The subquery's case was found while fixing it.

**How it showed.** A transaction filled a work table, used it in a `DELETE`, and emptied it. Another client's new row was judged against an empty work table, and deleted.
A unique value, a parent or an index's entry that came and went was missed too, so `23505` and `23503` were hidden. And a copy was mended to a later position, but committed beside the old one.

**Cause.** There were three.

- The test of independence looked at the writes that were left at the end. A key that was inserted and deleted left none, and one that was deleted and put back looked like an update.
- Taking back a changed row's writes also took back every read of those keys that the row's own run had made. One of them could be an uncorrelated subquery's, which had served all the other rows too.
- Only the mended statements were asked whether they had used the snapshot itself.

**Fix.** A run keeps a count of the writes that later ones replaced, by key, and the test takes in every key that either side ever wrote. Only a read that is marked as one row's own is taken back.
A run in which any statement used the snapshot's position, schema or log runs again whole.

Judging by whole spaces would have been simpler, but two `UPDATE`s of one table could then no longer be mended. Running each sweep over the writes as they stood would mend a work table's transaction, but needs a copy of them for each statement.

**Cost.** Those transactions run again whole, so beside busy writers they can get `YD003`. A key that a transaction writes twice is kept twice, up to about 64 MiB of them, past which the run is not mended.

**Tests.** `transactions/mending_forgets_staged_rows`, `transactions/mended_copy_keeps_old_position` and `transactions/mending_misses_passing_keys`, all six of whose cases fail on 0.5.0.
