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

## What those fixes missed

**Found by** the `filefix` tester, a model. The tests are in `files/`.

**A plain dump gained another's `--enable-row-security`** through a pooler, and lacked rows. The flag belonged to the server's connection.
No order of statements can mend that: one dump's `SET`s and another's `BEGIN` look just like one client's. So the option counts only on a connection that still has the `application_name` of its login,
since a pooler sets each client's afterwards. The cost is that the option fails through PgBouncer, even in session mode. Test: `pooled_dump_inherits_row_security`.

**Dumps that differed only in a `SET` were one file.** A part's digest now covers the settings that give its items their meaning. pg_dump's usual ones give none, so those dumps keep their digests.
A `+` before a receipt's count says that settings are covered, and older releases read it as a sign. A receipt without it is matched by text alone, so 0.5.0's loads are still known. The mark that refuses the same rows under a new name leaves settings out on purpose: a corrected time zone should not add each row again.
Tests: `dump_settings_not_in_identity`, `older_dump_with_settings_goes_on`.

**A dump that changed its role stopped half way,** since checks and notes ran under the opening role. The connection now takes the role that fills the table in question, and each transaction restates its own.
Using the login's role would have failed for one that does not inherit. Tests: `dump_checks_under_opening_role`, `dump_fills_each_table_as_its_role`.

**Some spellings that 0.5.0 took were refused:** `SET NAMES`, `SET CONSTRAINTS`, `SET TIME ZONE INTERVAL` or `LOCAL`, and other spacing. Test: `dump_settings_in_other_spellings`.

**A dump was still taken for one that 0.5.0 loaded,** since that receipt has no settings. Rows and new objects can be looked for, but an `ALTER` or a `GRANT` leaves nothing that shows where it ran.
A run is now refused where it would pass such a statement by its text alone, or rows under a dotted setting. The cost is that such a dump cannot go on after the upgrade.
I first refused only a run that loaded nothing, and the `opsfix2` tester, a model, showed one that skipped the `ALTER` and went on. Tests: `older_load_hides_other_settings` and `older_load_still_hides_settings`.
