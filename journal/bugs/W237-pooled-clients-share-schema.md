# W237: behind PgBouncer 1.26, clients got each other's schema and person

**Found by** a tester, a model, who tried public reports about schemas behind a pooler on 0.6.0, through a real 1.26.2.

| How it showed | Cause |
|---|---|
| Two clients each sent `SET search_path`, and one's row landed in the other's schema | That PgBouncer keeps the path for each client, but only if the server reports it. PostgreSQL does from version 18 |
| One JDBC client's write and read were recorded under another's person | Its script was known by its last bytes, `';`. With a `currentSchema` it ends with `search_path=north;` or `RESET search_path;`, so the change of hands was missed |
| A client with a schema was closed with `08P01` | The same. The [mark](../pooled-descriptions.md) in its `DateStyle` was then refused as a date style |

**Fix.** A script is split and parsed. It is the pooler's if every statement is a `SET` or `RESET`, with nothing between them, and one sets `DateStyle` in the pooler's spelling.
No list of names is kept, since `track_extra_parameters` adds any. And `search_path` is reported.

**A difference from PostgreSQL.** The pooler's `varcache.c` puts the reported path into its `SET` unquoted. After `set_config('search_path', '', false)` that would be `SET search_path=;`, which closes the client.
So a path that SQL would not read back the same is reported with quotes. `SHOW` still gives it as it was typed.

**During an upgrade** the path is reported only from cluster version 8. The pooler would otherwise set it on its connections to 0.6.0 too, whose projections would then miss a change of hands even with the default path.

**Tests.** Neither Debian 12 nor conda-forge has this PgBouncer, so `access/pooled_clients_keep_their_schemas` replays its scripts. The project's other tests use Debian's 1.18, or any `pgbouncer` that is first on `PATH`.

**Through the real one.** 1.26.2 was built from its source for a trial. psycopg and asyncpg clients in four schemas and one with an empty path, on pools of one and three, each kept their own path and person.
Of the 33 scripts that use a pooler, 32 gave what they give through 1.18. `old_probe_refuses_uncached_load` often waits for the pool's only connection, on 0.6.0 too. That was not traced.
