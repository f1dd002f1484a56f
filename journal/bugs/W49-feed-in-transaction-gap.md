# W49: in a transaction, the feed left out a table that was revoked after the snapshot

**Found by** the `clients4` tester, a model.

**How it showed.** A follower with autocommit off took a part between `REVOKE` and `GRANT`. It lacked that table's rows, with no error.

**Cause.** The check was skipped if the snapshot knew of no later change of the catalog. But rows are filtered by today's grants, which may be newer.

**Fix.** It is skipped only if today's catalog is no newer either.

**Test.** The script `feed_in_transaction_gap`.

**Cost.** None.
