# Nineteen statements gave other values than in PostgreSQL

**Found by** the `sql` tester, a model (sql-12).

**How it showed, the causes, and the fixes.** Where following PostgreSQL could stop a stored view from binding, the form is refused in new
statements, and stored text keeps its meaning. The binder's `Purpose` says which it has.

| Form | Cause | Now |
|---|---|---|
| `NULLIF` widened a `real` or a date | PostgreSQL has `=` across those types, and Daybook casts | It keeps the type. Older definitions: `W34-stored-forms-read-anew.md` |
| `r IN (19.99, 20, r + 1)` | Constants shared a type only if all items were constant | They always do |
| `'now'` in a default, check or view | Read at each use; PostgreSQL reads it once | Refused. Nobody means once |
| `GROUP BY (g)` took the output | Brackets hid the name | Refused if the two differ |
| `(... LIMIT 3) ORDER BY`, or `OFFSET` | PostgreSQL joins the clauses | Refused |
| A `RECURSIVE` name read a table | It was not in scope yet | Refused |
| `ADD CONSTRAINT k, DROP CONSTRAINT k` | Run as written | Drops go first |
| `RESTART IDENTITY` of a sequence with no owner | That was not kept | `Identity::is_unowned`. Older sequences count as owned |
| `setval` or `RESTART` out of bounds | No test | `22003`. `setval(s, 0)` still starts at 1 |
| A bare column in `DO UPDATE` | `excluded` had no bare names | `42702` |
| `FETCH FORWARD 0` | Only `FETCH 0` was refused | Refused |
| `substring(s FROM '2' FOR '2')` | The pattern's form does not exist here | Refused |
| A stray carriage return in `COPY` split a row | Any of three endings ended any line | A lone one ends lines only if all end so |

**Tests.** `small_differences`, the end of `tests/differential/clauses.sql`, and `tests/differential/test_readings.py`.

**Cost.** Programs that used a refused form must change. Each refusal says how.
