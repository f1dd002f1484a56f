"""A view with `'daybook'::regnamespace` fails after the upgrade, and takes pg_dump with it (P42, P114; from W184's fix).

On 0.5.0, a view lists tables outside the system's schemas, `daybook` among them. Upgrade.
Expected: the same rows. Got: 3F000, schema "daybook" does not exist, for the view, for its definition, and
for making it again. By hand, `pg_dump -s` of the whole database fails in the same way.
CONTROL=1 leaves that schema out of the list.
"""

import os

import psycopg
from rig import Cluster, run
from stored import Stored

CONTROL = os.environ.get("CONTROL") == "1"
OWN = "" if CONTROL else ", 'daybook'::regnamespace"
VIEW = f"""CREATE OR REPLACE VIEW ours AS SELECT relname::text FROM pg_class WHERE relkind = 'r'
AND relnamespace NOT IN ('pg_catalog'::regnamespace, 'information_schema'::regnamespace{OWN})"""
QUERIES = [
    "SELECT * FROM ours WHERE relname = 'rx'",
    "SELECT pg_get_viewdef('ours'::regclass) IS NULL",
    VIEW,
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


def make(c: Cluster) -> object:
    with c.connect() as db:
        db.execute(f"CREATE TABLE rx (id int); {VIEW}")
        first = {sql: ask(db, sql) for sql in QUERIES}
    return first


def check() -> list[str]:
    with Stored("0.5.0", make) as c:
        first = c.made
        db = c.connect()
        return [
            f"{sql[:45]}: was {rows}, is {got}"
            for sql, rows in first.items()
            if (got := ask(db, sql)) != rows
        ]


run(check)
