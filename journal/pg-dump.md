# Getting the data out with pg_dump

**Problem.** Nothing standard got a schema out. Of pg_dump's 69 distinct statements, 45 failed. We logged what pg_dump 15 and 18, pg_dumpall and ADBC send to
PostgreSQL, and replayed that. Missing catalogs were the easy part. The decisions were about dumps that would succeed and be wrong.

| A dump that succeeds and is wrong | Options | Chosen |
|---|---|---|
| The catalogs hide tables and grants from a role, so its dump silently lacks them | Show everything, as PostgreSQL does; warn; refuse | Refuse, with a setting for a partial dump. The server cannot tell `--table` from a whole dump |
| `CHECK (seen >= '2024-06-01')` is stored as text beside its author's zone, and would be read in the restorer's | Store offsets from now on, which misses old definitions; respell when dumping | Respell. The same characters can be text elsewhere in the definition, so a respelling is kept only if every bound constant keeps its value |
| Parallel jobs would each read another position | Refuse `-j`; name a snapshot by its position | The second, in about 20 lines. It also gave `--snapshot 17` |
| A restored role could not insert, for want of `USAGE` on a sequence, which Daybook does not keep | Store those grants; derive them | Derive them from `INSERT` and `UPDATE`, which is the right that Daybook gives |
| A restored view is no security barrier | Mark all views; mark those with grants | Those with grants |
| A new catalog column changes a stored view's `*`, or captures its `oid` | A list of columns for each release; hide new columns | Hide them from `*` and from stored views |

pg_dump is known by `SET synchronize_seqscans TO off`. Its `application_name` would not do, since a URL can replace that. Behind a pooler it is known by [its queries](bugs/W182-dump-settings.md).

**Lines that come in.** A clause is dropped only if nothing can ask for it again but a listing of storage options. `INCLUDE` looked like one, but dropping an included
column drops the index, and with it a uniqueness rule, so it is stored. Extensions are accepted from a list, since `pgaudit` acts by being there.

**What the tests found.** Seeded histories run on both servers; Daybook's dump is restored, and compared with PostgreSQL's own result.

- A view's `'t'::regclass` needs a dependency, or the view is restored before its table.
- An unused sequence does not follow its table to a new owner, and PostgreSQL refuses such a pair. The dump gives it the table's.
- Daybook ties a sequence to the column that draws from it, and PostgreSQL to the one that owns it. The dump shows Daybook's state, so the generator keeps the two together.

**A wrong guess.** We took the catalogs to be small enough to make whole for each query. But pg_dump has two subqueries of `pg_attribute` for each index:
with 1,500 tables and as many views, that stage took 115 s on a busy machine. A table now makes only the rows of the relation whose OID is sought, and it took about 4 s.

**Real schemas.** MIMIC-IV and OMOP 5.4, with nine made-up rows a table, load unchanged and come back with the same definitions and rows.
OpenLMIS's stock schema stops at its three partial indexes, and makes the trip without them.
