"""An upgrade ties a stored view's constant to public, whatever its author's path was (P42, P168; from W184's fix).

On 0.5.0, with the path `north, public` for author and reader alike, views use `'state'::regtype` and
`'{rx}'::regclass[]`, which mean north's. Upgrade, and read them at the same position.
Expected: the same rows. Got: silently public's namesake, or 42704 if there is none.
Then replace a view under each path: it must keep its author's type under the other.
CONTROL=1 writes `north.` in the constants.
"""

import os

import psycopg
from rig import Cluster, run
from stored import Stored

CONTROL = os.environ.get("CONTROL") == "1"
PREFIX = "north." if CONTROL else ""
PATH = "SET search_path = north, public"
SCHEMA = f"""CREATE TYPE public.state AS ENUM ('x'); CREATE TABLE public.rx (other int);
CREATE TYPE north.state AS ENUM ('open'); CREATE TYPE north.kind AS ENUM ('pill');
CREATE TABLE north.rx (id int, s north.state, k north.kind); INSERT INTO north.rx VALUES (1, 'open', 'pill');
CREATE VIEW namesake AS SELECT id FROM rx WHERE pg_typeof(s) = '{PREFIX}state'::regtype;
CREATE VIEW alone AS SELECT id FROM rx WHERE pg_typeof(k) = '{PREFIX}kind'::regtype;
CREATE VIEW listed AS SELECT '{{{PREFIX}rx}}'::regclass[]::text AS names"""
REPLACE = "CREATE OR REPLACE VIEW north.namesake AS SELECT id FROM north.rx WHERE pg_typeof(s) = 'state'::regtype"


def ask(db: psycopg.Connection, sql: str) -> object:
    """The last rows that `sql` gives, or its error."""
    try:
        cursor, rows = db.execute(sql, prepare=False), None
        while True:
            rows = cursor.fetchall() if cursor.description else rows
            if not cursor.nextset():
                return rows
    except psycopg.DatabaseError as error:
        return f"{error.sqlstate}: {error.diag.message_primary}"


def make(c: Cluster) -> object:
    with c.connect() as db:
        for sql in ("CREATE SCHEMA north", PATH, SCHEMA):
            db.execute(sql)
        at = db.info.parameter_status("daybook.position")
        queries = [
            f"SELECT * FROM {it} AS OF POSITION {at}" for it in ("namesake", "alone", "listed")
        ]
        first = {sql: db.execute(sql).fetchall() for sql in queries}
    return first


def check() -> list[str]:
    with Stored("0.5.0", make) as c:
        first = c.made
        db = c.connect()
        db.execute(PATH)
        wrong = [
            f"{sql}: was {rows}, is {got}"
            for sql, rows in first.items()
            if (got := ask(db, sql)) != rows
        ]
        if lost := ask(
            db, "SELECT viewname FROM pg_views WHERE schemaname = 'north' AND definition IS NULL"
        ):
            wrong.append(f"no definition is shown: {lost}")
        for author, reader, rows in [("north", "public", [(1,)]), ("public", "north", [])]:
            db.execute(f"SET search_path = {author}")
            db.execute(REPLACE)
            db.execute(f"SET search_path = {reader}")
            [(shown,)] = db.execute("SELECT pg_get_viewdef('north.namesake')")
            for sql in ("SELECT * FROM north.namesake", shown):
                if (got := ask(db, sql)) != rows:
                    wrong.append(f"replaced under {author}, {sql} gives {got}")
        return wrong


run(check)
