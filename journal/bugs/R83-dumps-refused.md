# R83: pg_dump failed, or PostgreSQL refused its dump

**Found by** the `clients` and `reports` testers, models.

| How it showed | Cause | Fix | Script in `files/` |
|---|---|---|---|
| "Operator does not exist", for a column with a domain | There the column has its domain's type, and here the base type | A dump casts each use of an enum's domain, and any domain in an array | `dump_of_domain_unrestorable` |
| A `UNION` with two NULLs first, or sorted by an expression | PostgreSQL types by pairs, and sorts only by bare columns | The first constant is cast, and the union becomes a subquery | `dump_that_postgres_refuses` |
| "Must be marked IMMUTABLE" | The test missed casts between arrays, and those of constants, which binding had folded | It sees both, and refuses the new formula, as the manual says | `dump_of_formula_unrestorable` |
| An array of `char` held one letter | `format_type` wrote `bpchar` only for the scalar | It writes `bpchar[]` | `char_array_dumps_as_one_letter` |
| "Role with OID 11 does not exist" | `pg_roles` had the owners of visible relations alone | It has those of schemas and types too | `partial_dump_lacks_schema_owner` |
| No text would mean a policy | Its table had taken the name by which a lookup went | That lookup gets another alias | `renamed_table_stops_dump` |

Each new spelling is used only if it binds to the same lineage. A key of `GROUP BY` is never cast, since PostgreSQL would then not see the primary key.

The first fix cast every domain, and the `sqlfix3` tester, a model, found grouped views that then failed: `dump_casts_break_grouped_views`.

The `clients4` tester, a model, found three more:

| How it showed | Cause | Fix | Script |
|---|---|---|---|
| Two views that 0.5.0 dumped were refused | A key was cast, but not its column under another cast. An array's cast had a modifier | An enum's column is cast there too, and no cast has a modifier | `dump_casts_break_more_views` |
| "Cannot change data type of view column" | A view that relies on a key is restored as a stub with Daybook's types, and then replaced | Its dump has an outer query that casts to those. At first it gave a `name` the wrong collation | `dump_of_view_grouped_by_key`, `dump_of_grouped_view_with_name` |
| A foreign key on a domain over an enum "cannot be implemented" | PostgreSQL has no such key | Open. Refusing it would take away what works here, and a dump with the base type would lose the domain's rules | `dump_of_enum_domain_reference` |

**Cost.** A dump binds each definition twice more.

**Left.** Such a formula that 0.5.0 stored still stops a restore (`upgrades/old_formula_stops_restore`). PostgreSQL has no immutable spelling of a cast between arrays of enums and text. So may `USING` of a domain over an enum.
