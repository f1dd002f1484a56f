# A role could stand in for the system catalogs

**Found by** the `sql` tester, a model (sql-7).

**How it showed.** A role with `CREATE` made a view `pg_stat_activity` that left its own session out. A superuser's queries read it.

**Cause.** A bare name was looked up in `public` first.

**Fix.** `pg_catalog` comes first, for `regclass` too, and new relations cannot take its names (`42939`). One that exists is still
reached as `public.pg_roles`, and a stored view over it keeps its meaning. A new view of it is refused, since within a view one name
can stand for only one relation.

**Tests.** `crates/write/tests/scripts/stand-ins.test`, and `a_table_with_a_catalog_s_name_*` in `crates/cli/tests/cluster/mended.rs`.

**Cost.** Queries of such a table need its schema, or the table a new name.
