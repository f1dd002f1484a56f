"""A check, a default or a policy converts no name that could depend on its session (P20, P114, P168, P181).

Steps: make each with a lookup of a table, a schema or a type, under two paths.
Expected: each is refused.
A view may spell any type, and may give `table_id` only a whole name.
CONTROL=1 tries only what must work.
"""

import os

import psycopg
from rig import Cluster, run

SCHEMA = "CREATE TYPE state AS ENUM ('open'); CREATE TABLE rx AS SELECT 'open'::state AS s"
REFUSED = [
    "CREATE TABLE public.t (rel bigint CHECK (rel::regclass::text <> 'rx'))",
    "CREATE TABLE public.t (name text CHECK (to_regclass(name) IS NOT NULL))",
    "CREATE TABLE public.t (rel bigint DEFAULT 'rx'::text::regclass::bigint)",
    "CREATE TABLE public.t (rel bigint DEFAULT daybook.table_id('rx'))",
    "CREATE DOMAIN public.t AS bigint CHECK (VALUE::regnamespace::text <> 'north')",
    "CREATE VIEW public.t AS SELECT daybook.table_id('rx')",
    "CREATE TABLE public.t (ty bigint CHECK (ty::regtype::text <> 'state'))",
    "CREATE TABLE public.t (ty bigint CHECK (format_type(ty::oid, 7) <> 'state'))",
]
ACCEPTED = [
    "CREATE TABLE public.t (who text DEFAULT current_user, rel bigint CHECK (rel::oid <> 0))",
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
                    is_right = sql in REFUSED and error.sqlstate == "0A000"
                    wrong += [f"under '{path}', {sql}: {error}"] * (not is_right)
    return wrong


run(check)
