# The wait for a record spent the next statement's limit

**Found by** the `promises2` tester, a model.

**How it showed.** After an `UPDATE` whose record took 2 s, `COMMIT` got `40003` after 1 s of a limit of 3 s.

**Cause.** The limit is renewed when a statement has run. Its output then waited for its record, from the new limit.

**Fix.** That wait gives back what it used.

**Test.** The script `limits/record_wait_charged_to_commit`.

**Cost.** None.
