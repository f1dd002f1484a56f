"""`pg_catalog.substring` gets two untyped arguments, which PostgreSQL takes for a pattern and its escape.
Expected: its answer, or 0A000. CONTROL=1 leaves the schema out.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"

# A query, its control, and the answers or codes that are right for it.
CASES = [
    (
        "SELECT pg_catalog.substring('abc', '1', '2')",
        "SELECT substring('abc', '1', '2')",
        [[(None,)], "0A000"],
    ),
    ("SELECT pg_catalog.substring('abc', 1, '2')", "SELECT substring('abc', 1, '2')", [[("ab",)]]),
]


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        for query, control, right in CASES:
            try:
                got = db.execute(control if CONTROL else query).fetchall()
            except psycopg.Error as error:
                got = error.sqlstate
            if got not in right:
                wrong.append(f"{query} gave {got}, not one of {right}")
    return wrong


run(check)
