# S73: a repeat was judged by lookups that were not yet applied

**Found by** the `access` fixer, a model. `access/every_route_follows_todays_policy` failed once in 66 seeds, and that seed then passed.

**How it showed.** A staff row was deleted, and a repeat that was sent after that had returned still got its rows.

**Cause.** A repeat that is sent whole finds its record without a fresh commit point. `REVOKE` waits for every projection, but a change of rows does not.

**Fix and cost.** A repeat whose policies looked anything up asks the leader once before it is answered.

**Test.** `access/repeat_goes_by_stale_lookup`.
