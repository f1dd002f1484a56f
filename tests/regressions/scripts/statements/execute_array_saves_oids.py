"""EXECUTE saves OIDs for an array of names (P207; left of W183).

`PREPARE ins AS INSERT INTO t VALUES ($1)`, for a `text[]` column. `EXECUTE ins(ARRAY['rx'::regclass])`.
Expected: `{rx}`, as a plain INSERT saves. Got: the table's OID as text, with no error.
CONTROL=1 declares the parameter as `text[]`.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
TYPES = "(text[])" if CONTROL else ""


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
        db.execute("CREATE TABLE rx (id int); CREATE TABLE t (names text[])")
        db.execute(f"PREPARE ins{TYPES} AS INSERT INTO t VALUES ($1)")
        ask(db, "INSERT INTO t VALUES (ARRAY['rx'::regclass])")
        ask(db, "EXECUTE ins(ARRAY['rx'::regclass])")
        return [
            f"expected ['rx'], but {it} was saved"
            for (it,) in db.execute("SELECT * FROM t")
            if it != ["rx"]
        ]


run(check)
