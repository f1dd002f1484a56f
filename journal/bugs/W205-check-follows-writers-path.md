# W205: a check or a default that converts a name follows its writer's path

**Found by** the `namefix` tester, a model.

**How it shows.** A writer empties its path, and saves the row that `CHECK (rel::regclass::text <> 'secret')` had refused. A drop falsifies a stored row's `CHECK (name::regclass IS NOT NULL)`. PostgreSQL allows both.

**Cause.** Since [W183](W183-numbers-saved-for-names.md) every write has names, and only a quoted constant is kept from them. 0.5.0 refused the lookup, and its checks saw numbers.

**Fix.** No cast in a check, a default or a policy has names, and `format_type` there goes through such a cast. A built-in type still converts. Any other name or OID is an error, and never a number.
A new definition with any such type, or a function that goes by the path, is refused when it is made.
At first `regtype`, `pg_get_serial_sequence` and `pg_table_is_visible` were accepted, as the `labelfix2` tester, a model, showed.
A new view must give `table_id` its table's schema, since a bare name followed the reader's path.

**Not taken.** Whole names for everybody would still let a rename or a drop falsify a stored row's check. Tying a view's `table_id` to its table would have moved 0.5.0's views to `public`, as in W204.

**Cost.** A definition of 0.5.0 that spelt an OID got a number, and now gets `0A000` until it is replaced.

**Definitions of 0.5.0.** One that was stored with `to_regclass` or `table_id` went on looking on each session's path until 0.7.0. No path is stored with a check or a default, so one catalog can come from an author
who meant `public`'s table, and from one who meant each tenant's own. A fixed path gives the second wrong answers. Refusing every such definition stops writes that work, and holding back the cluster's version stops the upgrade.
So the lookup now runs on a path of all schemas, forwards and backwards. If both agree, at most one schema has the name, and that is the answer. Otherwise `0A000` names the definition.
A name that no schema has is simply not found, or `CHECK (to_regclass(name) IS NULL)` could accept no row. A view from 0.6.0 on still looks on its reader's path, as it is meant to.

**Tests.** `schema/check_and_default_follow_writer`, `schema/definitions_convert_no_names`, `schema/accepted_definition_never_works`, `schema/check_still_follows_path`, `upgrades/old_check_spells_no_name`, and `old_definitions` in `cli`.
