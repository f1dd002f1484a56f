"""One view of 0.5.0 that names a renamed schema makes `pg_views` fail for every view (P140, P42; from W184's fix).

On 0.5.0, a view has `'north'::regnamespace`, and the schema is then renamed, which that release allowed.
Upgrade, and list the views' definitions.
Expected: both views, perhaps with NULL for that one's text. Got: 3F000 for the whole query, with no word of
which view it is.
CONTROL=1 does not rename the schema.
"""

import os

import psycopg
from rig import Cluster, run
from stored import Stored

CONTROL = os.environ.get("CONTROL") == "1"
SCHEMA = "CREATE SCHEMA north; CREATE VIEW stale AS SELECT 'north'::regnamespace::oid; CREATE VIEW sound AS SELECT 1 AS n"
SCHEMA += "" if CONTROL else "; ALTER SCHEMA north RENAME TO south"
QUERY = "SELECT viewname, definition FROM pg_views WHERE schemaname = 'public'"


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


def make(c: Cluster) -> None:
    with c.connect() as db:
        db.execute(SCHEMA)
        assert len(db.execute(QUERY).fetchall()) == 2


def check() -> list[str]:
    with Stored("0.5.0", make) as c:
        got = ask(c.connect(), QUERY)
        return [f"pg_views gives {got}"] * isinstance(got, str)


run(check)
