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

**What is left.** One that 0.5.0 stored with `to_regclass` or `table_id` still looks on each session's path. Failing it would stop writes that work today. `upgrades/old_lookup_follows_path` shows it.
A check or a default has no path stored with it, so one catalog can come from an author who meant `public`'s table, and from one who meant each tenant's own, as PostgreSQL allows. A fixed path gives the second wrong answers, and refusing a name that has a namesake stops it.

**Tests.** `schema/check_and_default_follow_writer`, `schema/definitions_convert_no_names`, `schema/accepted_definition_never_works`, `schema/check_still_follows_path` and `upgrades/old_check_spells_no_name`.
