# W183: a write saved an OID for a name, and an argument of `EXECUTE` was wrong or stale

**Found by** the `reports`, `names` and `stress` testers, models.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `CREATE TABLE AS` saved `66048` and `???` for `rx` and `state` | Writes had a context without names | Every write has its catalog's names, whatever its plan says, since a default or a check may need them | `statements/write_saves_numbers_for_names` |
| `EXECUTE ins(current_user)` saved the login under `SET ROLE` | Arguments were computed with an empty catalog | `current_user` comes from the settings. An argument that may need the database runs as a `SELECT` of the transaction | `statements/execute_argument_has_no_role` |
| `EXECUTE p(daybook.request_succeeded('r'))` committed a stale NULL (also K3) | Their snapshot noted no reads | The same `SELECT`, which later runs repeat | `statements/execute_argument_commits_stale` |
| `export` wrote an enum's `regtype` as a number | Only other `reg` types were refused | A `regtype` is refused at its first value that is not built in | `files/export_writes_numbers_for_types` |
| A receipt of `pg_typeof(s)::text = 'state'` signed no rows | Receipts have no names | A new receipt that missed a name gets `0A000` | `statements/names_in_every_place` |

The `namefix` tester, a model, found three faults in the argument's `SELECT`:

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `ARRAY['rx'::regclass]` saved an OID in a `text[]` | Only a scalar was converted with names | Arrays are too | `statements/execute_array_saves_oids` |
| A repeat of a request that 0.5.0 stored got `22023` | Its record lacks the `SELECT` | It runs if the record lacks it. The statement must still have the first try's values | `upgrades/old_execute_repeat_refused` |
| `gen_random_uuid()` beside `current_schema` got `0A000` | A query may not draw | One for a write's argument may | `statements/execute_argument_cannot_draw` |

**Not taken.**

- Refusing arguments that read the database would have broken `EXECUTE p (daybook.checkpoint())`.
- Writing the argument into the statement would compute it for each row, and at the position of any `AS OF`.
- Receipts cannot simply be given names. Which objects have one depends on the reader's grants, and a replay has no reader.

**Cost.** One allocation for each write. An `EXECUTE` whose argument reads the database can get `40001` outside `BEGIN`, if that value changes before it commits. That is open as R99. Such an argument is planned anew each time.
