"""A view with `'daybook'::regnamespace` fails after the upgrade, and takes pg_dump with it (P42, P114; from W184's fix).

Needs DAYBOOK_FIFTH, the binary of 0.5.0.
On 0.5.0, a view lists tables outside the system's schemas, `daybook` among them. Upgrade.
Expected: the same rows. Got: 3F000, schema "daybook" does not exist, for the view, for its definition, and
for making it again. By hand, `pg_dump -s` of the whole database fails in the same way.
CONTROL=1 leaves that schema out of the list.
"""

import os

import psycopg
import rig
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
NEW, OLD = rig.DAYBOOK, os.environ["DAYBOOK_FIFTH"]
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


def upgrade(c: Cluster) -> None:
    c.stop(*c.ports)
    rig.DAYBOOK = NEW
    c.start(*c.ports)
    c.settle()


def check() -> list[str]:
    rig.DAYBOOK = OLD
    with Cluster() as c:
        with c.connect() as db:
            db.execute(f"CREATE TABLE rx (id int); {VIEW}")
            first = {sql: ask(db, sql) for sql in QUERIES}
        upgrade(c)
        db = c.connect()
        return [
            f"{sql[:45]}: was {rows}, is {got}"
            for sql, rows in first.items()
            if (got := ask(db, sql)) != rows
        ]


run(check)
