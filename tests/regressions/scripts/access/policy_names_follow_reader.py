"""A policy that spells a type's name admits other rows for each statement and path of its reader (P181; left of W183 and W184).

A policy hides the rows whose `ty::regtype::text` is `'hiv_result'`. A clerk reads the table in several ways.
Expected: row 2 only, or a refusal of the policy, as for `regclass`. Got: a plain SELECT shows the hidden row.
An unrelated `regclass` in the select list hides it, and so does an UPDATE, until the clerk changes
search_path.
CONTROL=1 compares the type's OID in the policy.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
SCHEMA = """CREATE TYPE hiv_result AS ENUM ('positive'); CREATE TABLE facts (id int PRIMARY KEY, ty bigint);
CREATE ROLE clerk LOGIN PASSWORD 'pw'; GRANT ALL ON facts TO clerk; ALTER TABLE facts ENABLE ROW LEVEL SECURITY"""
QUERIES = [
    "SELECT id FROM facts",
    "SELECT id, 'pg_class'::regclass FROM facts",
    "UPDATE facts SET ty = ty RETURNING id",
    "SET search_path = ''; UPDATE public.facts SET ty = ty RETURNING id",
]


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
    with Cluster() as c, c.connect() as db:
        db.execute(SCHEMA)
        [(oid,)] = db.execute("SELECT 'hiv_result'::regtype::oid")
        db.execute(f"INSERT INTO facts VALUES (1, {oid}), (2, 23)")
        test = f"ty <> {oid}" if CONTROL else "ty::regtype::text <> 'hiv_result'"
        assert ask(db, f"SELECT id FROM facts WHERE {test}") == [(2,)]
        try:
            db.execute(f"CREATE POLICY p ON facts USING ({test})")
        except psycopg.errors.FeatureNotSupported:
            return []
        clerk = c.connect(user="clerk", password="pw")
        return [
            f"{sql} shows the hidden row: {got}"
            for sql in QUERIES
            if "(1," in str(got := ask(clerk, sql))
        ]


run(check)
