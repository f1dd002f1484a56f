# S69: a cursor outlasted the row security of its policy's lookup

**Found by** the `clients2` tester, a model.

**How it showed.** A policy was `NOT EXISTS (SELECT FROM sealed ...)`. Disabling the row security of `sealed` hid a row from new queries, but a cursor and a repeat still gave it.

**Cause.** A table that is no longer under policies was taken to show more. For a lookup, more can hide others' rows.

**Fix.** If a policy looked the table up, or a view picked rows by it, any change of its policies counts, unless the role now bypasses them all.

**Test.** `access/cursor_outlasts_lookups_policy`.
