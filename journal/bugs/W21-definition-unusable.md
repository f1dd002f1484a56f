# A schema change left a table that took no write, or a view that nobody could read

**Found by** the `answers` tester, a model (answers-4).

**How it showed.** With the check `rx.doses[1] > 0`, every write failed after the table was renamed. A view made under
`SET TIME ZONE 5.5` could never be read.

**Cause.** The table's name was taken off plain names only. And a fixed zone's own name was not one that `TimeZone::parse` could read.

**Fix.** The name is taken off subscripted columns too, also when a stored check is bound, and such zones parse. So tables and views
that were already stuck work again. For the whole kind, every schema change ends by binding each definition that it changed, and the
views over those, from their stored form (`ddl/dependents.rs`). It is refused if one fails that did not before.

**Tests.** The last two parts of `crates/write/tests/scripts/definitions.test`, and `stored_definitions_*` in `crates/cli/tests/cluster/mended.rs`.

**Cost.** A schema change binds the views over what it changed. Not timed.
