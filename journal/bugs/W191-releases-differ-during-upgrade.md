# W191: during an upgrade two releases answered differently, and the newer stored what the older cannot run

**Found by** the `operate` tester, a model.

**How it showed.** In cluster version 5, views, checks and defaults with new functions or catalogs were stored. On 0.4.0 those views could not be read, and those tables took no insert.
The two releases also listed schemas in another order, and differed on `WITH ADMIN OPTION` and on a path with `information_schema` first.

**Cause.** Each new form had to remember to refuse itself, and about fifty did not. Checks and defaults never asked.

**Fix.** The test is turned round. In version 5 a definition may name only the system tables and functions that 0.4.0 has, by a list taken from its binary. Schemas come in its order until the version rises.
The other answers are corrections to PostgreSQL's, so they hold at once, and the changelog lists them. Comparing every system table added `pg_depend`, `nspacl` and the comment on `public` to that list.

**Beside 0.5.0,** 875 queries were stored as views, from the query corpus and every system table and function. 0.5.0 ran them all. The spellings that this build adds are stored in their older forms.
Its answers differ by the corrections in the changelog, and those queries showed no other.

**Tests.** `upgrades/version_5_stores_new_sql` and `upgrades/upgrade_changes_unlisted_answers`. `upgrades/stored_names_run_on_older_releases` tries each name in the source on both old binaries, so it will catch the next one.

**What the fix missed.** The `poolfix2` tester found that names inside constants and `USING` passed the list, such as `'pg_cast'::regclass` or a new setting. Every word and string is now looked at, and settings have a list: `upgrades/stored_spelling_breaks_fourth`. A name that is computed can still fail on 0.4.0, as any value can.
