# After `REVOKE`, some repeats under a request id still gave rows

**Found by** the `guard` tester, a model (guard-2).

**How it showed.** The first try had read the feed, `daybook.log`, a table joined to one that it made and dropped, or a column whose renaming the horizon had passed.

**Cause.** [The check](S4-repeat-shows-rows-unrecorded.md) knew only the relations that the statement names, and took a statement that no longer binds for allowed.

**Fix.** Where the text does not say what was read, the role must have lost nothing since the first try's entry. That covers receipts, and every transaction that changed the schema.
If that entry's catalog has expired, any name may have meant any table, so the role had to be able to read them all. [That was too strict](W23-repeat-denied-by-horizon.md).

Storing the relations' ids would be exact. It was not built, since stored records lack them and need this check anyway.

**Test.** `read_log/repeat_after_revoke`, and `a_repeat_shows_nothing_that_has_been_taken_away` in `crates/session/tests/session/revocations.rs`.

**Cost.** Such a repeat may get `40003`, with its position, for a loss that has nothing to do with it, or for none once its catalog has expired.
