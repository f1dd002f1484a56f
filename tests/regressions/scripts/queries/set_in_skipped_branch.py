"""A set-returning function stands in a branch that is not taken. Expected: one row, or 0A000 as in PostgreSQL.
CONTROL=1 puts it in a subquery.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"

# A query, its control, and the answers or codes that are right for it.
CASES = [
    (
        "SELECT CASE WHEN false THEN generate_series(1, 2) END",
        "SELECT CASE WHEN false THEN (SELECT generate_series(1, 1)) END",
        [[(None,)], "0A000"],
    ),
    (
        "SELECT coalesce(7, generate_series(1, 2))",
        "SELECT coalesce(7, (SELECT generate_series(1, 1)))",
        [[(7,)], "0A000"],
    ),
    (
        "SELECT coalesce(sum(1), 0), generate_series(1, 2)",
        "SELECT 1, generate_series(1, 2)",
        [[(1, 1), (1, 2)]],
    ),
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
