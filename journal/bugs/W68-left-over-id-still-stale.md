# W68: work under a leftover id is stale if it starts with the query that failed

**Found by** the `retries6` tester, a model. It is what is left of `W68-plain-reader-stays-stale.md`.

**How it showed.** The query got the old `22012` after its data was mended. After a savepoint, the transaction read the old snapshot.

**Cause.** `follow` takes a transaction for other work only if a stored answer differs, and those hold no errors.

**Open.** No fix was built. The proposal is to take it for other work where the stored error differs too. But a retry that does not set its id again sends the same, and would lose its first error.
It must then not be saved, so `is_other_work` would have to make its commit meet every error, and `has_met` would have to compare the error itself.

**Test.** The regression `left_over_id_still_stale`.
