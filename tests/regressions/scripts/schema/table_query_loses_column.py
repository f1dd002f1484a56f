"""A view that reads a table as `TABLE t` silently changes its answer when a column is dropped or retyped.

Expected: 2BP01, as for `SELECT * FROM t`, or the same answer afterwards.
Got: the change succeeds. A view's `mg` then shows another column's values, and counts change.
CONTROL=1 writes `SELECT * FROM t`.
"""

import os
from typing import Any

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def answer(db: psycopg.Connection[Any], sql: str) -> object:
    """The rows, "ok", or the SQLSTATE."""
    try:
        cursor = db.execute(sql.encode(), prepare=False)
    except psycopg.DatabaseError as error:
        return error.sqlstate
    return cursor.fetchall() if cursor.description else "ok"


CASES = [
    ("WITH w (patient, mg) AS ({0}) SELECT mg FROM w", "DROP patient"),
    ("SELECT count(*) FROM ({0} UNION {0}) s", "DROP refills"),
    (
        "WITH w (patient, mg) AS ({0}) SELECT count(*) FROM w WHERE mg / 30 = 1",
        "ALTER mg TYPE NUMERIC",
    ),
]


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        for n, (query, change) in enumerate(CASES):
            query = query.format(f"SELECT * FROM t{n}" if CONTROL else f"TABLE t{n}")
            db.execute(f"CREATE TABLE t{n} (patient INT, mg INT, refills INT)".encode())
            db.execute(f"INSERT INTO t{n} VALUES (1, 45, 900), (1, 45, 901)".encode())
            db.execute(f"CREATE VIEW v{n} AS {query}".encode())
            before = answer(db, f"SELECT * FROM v{n}")
            outcome = answer(db, f"ALTER TABLE t{n} {change}")
            if (after := answer(db, f"SELECT * FROM v{n}")) != before:
                wrong.append(f"{query}: {change} gave {outcome}, and {before} became {after}")
    return wrong


run(check)
