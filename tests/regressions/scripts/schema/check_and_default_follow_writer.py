"""A check or a default that converts a name follows each writer's search_path (P20, P114, P168; from W183's fix).

A table has `CHECK (rel::regclass::text <> 'secret')`. A writer empties its path, and inserts the row that was
just refused. A table with `CHECK (name::regclass IS NOT NULL)` keeps a row whose table is then dropped. A
default of `'rx'::text::regclass` saves another table's OID for another path (by hand).
Expected: each check holds for every row, or the definition or the write is refused. Got: stored rows that
fail their checks. PostgreSQL allows this too, but promises less.
CONTROL=1 keeps the path, and drops nothing.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
SCHEMA = "CREATE TABLE secret (id int); CREATE TABLE old (id int)"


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


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db, c.connect() as writer:
        db.execute(SCHEMA)
        [(oid,)] = db.execute("SELECT 'secret'::regclass::oid")
        ask(db, "CREATE TABLE shared (rel bigint CHECK (rel::regclass::text <> 'secret'))")
        ask(db, "CREATE TABLE watched (name text CHECK (name::regclass IS NOT NULL))")
        insert = f"INSERT INTO public.shared VALUES ({oid})"
        first = ask(writer, insert)
        if not CONTROL:
            writer.execute("SET search_path = ''")
        ask(writer, insert)
        if first and ask(db, "SELECT rel::regclass::text FROM shared") == [("secret",)]:
            wrong.append(f"a row that got {first} was saved under another path")
        if ask(db, "INSERT INTO watched VALUES ('old')") is None:
            if not CONTROL:
                ask(db, "DROP TABLE old")
            if (got := ask(db, "SELECT name::regclass IS NOT NULL FROM watched")) != [(True,)]:
                wrong.append(f"a stored row's check gives {got}")
    return wrong


run(check)
