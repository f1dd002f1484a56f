"""A check, a default or a policy converts no name that could depend on its session (P20, P114, P168, P181).

Steps: make each with a lookup of a table or a schema. Then use ones that spell a type, under two paths.
Expected: the first are refused. The second work for a built-in type, and fail for an enum under every path.
A view may spell any type, and may give `table_id` only a whole name.
CONTROL=1 tries only what must work.
"""

import os

import psycopg
from rig import Cluster, run

SCHEMA = """CREATE TYPE state AS ENUM ('open'); CREATE TABLE rx (s state); INSERT INTO rx VALUES ('open');
CREATE TABLE spelt (ty bigint CHECK (ty::regtype::text <> 'state'));
CREATE TABLE formatted (ty bigint CHECK (format_type(ty::oid, 7) IN ('character(3)', 'public.state')));
CREATE TABLE named (name text CHECK (name::regtype IS NOT NULL))"""
ENUM = "'public.state'::regtype::bigint"
REFUSED = [
    "CREATE TABLE public.t (rel bigint CHECK (rel::regclass::text <> 'rx'))",
    "CREATE TABLE public.t (name text CHECK (to_regclass(name) IS NOT NULL))",
    "CREATE TABLE public.t (rel bigint DEFAULT 'rx'::text::regclass::bigint)",
    "CREATE TABLE public.t (rel bigint DEFAULT daybook.table_id('rx'))",
    "CREATE DOMAIN public.t AS bigint CHECK (VALUE::regnamespace::text <> 'north')",
    "CREATE VIEW public.t AS SELECT daybook.table_id('rx')",
    f"INSERT INTO public.spelt VALUES ({ENUM})",
    f"INSERT INTO public.formatted VALUES ({ENUM})",
    "INSERT INTO public.named VALUES ('state')",
]
ACCEPTED = [
    "INSERT INTO public.spelt VALUES (23), (NULL)",
    "INSERT INTO public.formatted VALUES (1042)",
    "INSERT INTO public.named VALUES ('integer')",
    """CREATE VIEW public.t AS SELECT daybook.table_id('public.rx'), pg_typeof(s)::text AS spelt,
       format_type(pg_typeof(s), NULL) FROM public.rx; SELECT * FROM public.t""",
]


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute(SCHEMA)
        for path in "public", "":
            db.execute(f"SET search_path = '{path}'")
            for sql in ACCEPTED + REFUSED * (os.environ.get("CONTROL") != "1"):
                try:
                    with db.transaction(force_rollback=True):
                        db.execute(sql)
                    wrong += [f"under '{path}', {sql} succeeded"] * (sql in REFUSED)
                except psycopg.Error as error:
                    is_right = sql in REFUSED and error.sqlstate in ("0A000", "42704")
                    wrong += [f"under '{path}', {sql}: {error}"] * (not is_right)
    return wrong


run(check)
