# W182: a dump's settings took effect in the wrong place

**Found by** the `clients` tester, a model.

## Coming in

A dump with `SET search_path` before each schema put all rows in the last, with exit 0. `SET ROLE` and `SET TimeZone` did the same to owners and instants.

**Cause.** `import` gathered every `SET`, and ran them first on each connection.

**Fix.** Running them in the file's order would not do: keys and indexes move ahead of the rows, and a load may resume anywhere on a new connection. So each statement and row carries the settings in force at its line,
and its transaction sets locally whatever differs from the opening ones. A bare name takes its path's schema, so that keys and the rules for loads find the right table.
A setting that cannot be made local is refused before anything loads, and so is a bare name under a later path of several schemas.

## Going out

pg_dump makes its settings before `BEGIN`, so PgBouncer gave them to other connections. Daybook then did not know it, and a dump lacked tables, with exit 0.
`row_security = off` and the empty `search_path` were lost in the same way, so knowing pg_dump was not enough.

**Fix.** Its first query for objects makes those three settings for its transaction. A parallel job sends no such query, and is known by `SET TRANSACTION SNAPSHOT` under pg_dump's `application_name`.
The session's `SET` still counts, in case a later pg_dump words its query otherwise.

**Cost.** One comparison of a prefix for each statement.

**Tests.** In `files/`: `dump_hoists_search_path`, `dump_settings_hold_from_their_line`, which compares with psql, `pooled_dump_is_silently_partial`, and `pooled_dump_loses_settings`, which needs no race.
