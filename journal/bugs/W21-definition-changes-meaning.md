# A view, a check or a default silently changed its meaning

**Found by** the `sql` tester, a model (sql-5).

**How it showed.** With no row written, a view showed other rows after a column's type changed, after a column under an alias list was
dropped, and after an inner view gained a column that captured a name. `CHECK (mg < '20')` let 100 pass once the column was text.

**Cause.** Definitions are text, and are bound again by each statement. A schema change compared only a view's output types, and
guessed from its words (`may_name`) whether it used a column.

**Fix.** The binder lists the columns that a statement uses (`Bound::columns`). `ALTER` binds each view over the table, and refuses to
retype or drop a column in that list, so views from earlier releases are covered too. When a view gains columns, the views over it
record how many it had (`Source::width`). On a change of type, each quoted constant of a check is replaced by a parameter, and the
check is bound under both types; where the parameter's type differs, the constant gets a cast to the old one. That needs no second copy of the typing rules.

While there: dropping a primary key that a view grouped by left the view unreadable. It now needs `CASCADE`.

**Tests.** `crates/write/tests/scripts/definitions.test`, and `stored_definitions_*` in `crates/cli/tests/cluster/mended.rs`.

**Cost.** As in PostgreSQL, a column under a view cannot even be widened without dropping the view. 0.3.0 allowed that if the view's own
columns kept their types.
