"""ALTER TABLE now parts its drops from each other, so statements that PostgreSQL and earlier releases run are refused.

CONTROL=1 sends each operation as a statement of its own.
"""

import os

import psycopg
from rig import Cluster, run

CASES = [
    (
        "id int CONSTRAINT one UNIQUE, parent int REFERENCES t (id)",
        ["DROP parent", "DROP CONSTRAINT one"],
    ),
    ("code int", ["ADD old int", "DROP code", "ADD code text"]),
]


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        for columns, operations in CASES:
            db.execute(f"DROP TABLE IF EXISTS t; CREATE TABLE t ({columns})")
            sql = "ALTER TABLE t " + (
                "; ALTER TABLE t " if os.environ.get("CONTROL") == "1" else ", "
            ).join(operations)
            try:
                db.execute(sql)
            except psycopg.Error as error:
                wrong.append(f"{sql}: {error.sqlstate} {error.diag.message_primary}")
    return wrong


run(check)
