# Once the horizon had passed any later change of the schema, a repeat lost its results

**Found by** the `guard2` tester, a model (guard2-3).

**How it showed.** An unrelated table gained a column, and the horizon passed that. A repeat of `INSERT ... RETURNING` got `40003`, and a stored `23505` became `42501`. No privilege had changed.

**Cause.** [An earlier fix](S4-repeat-after-revoke.md) demanded `SELECT` on every table and view once the first try's catalog had expired.

**Fix.** Each record of the catalog keeps the position that last wrote it, wherever the horizon is. If the definitions that the statement names today are older than its first try, its names mean the same, and only those relations are checked.
If not, a name can have meant only a relation that was redefined since. The repeat is answered if those are all tables that the role can read, or whose grants and the role's own memberships have not changed.

**Test.** `access/repeat_denied_by_horizon`, and `a_repeat_past_the_horizon_is_withheld_only_for_what_it_may_have_read` in `crates/session/tests/session/revocations.rs`.

**What is left.** Past the horizon, a repeat is still withheld with no privilege lost if it reads the log, the feed or a receipt, if its transaction altered or dropped something or made a view, or if its text no longer binds.
So it is if its own tables changed, and also a view changed, something was dropped, or a table was made that the role cannot read. [A later fix](W23-repeat-denied-after-migration.md) stores the ids of the relations, which mends most of that.
