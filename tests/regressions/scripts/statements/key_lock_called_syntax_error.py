"""`FOR NO KEY UPDATE` and `FOR KEY SHARE` got a syntax error. Expected: the rows.
CONTROL=1 asks for `FOR SHARE`.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"

# A query, its control, and the answers or codes that are right for it.
CASES = [
    ("SELECT * FROM t FOR NO KEY UPDATE", "SELECT * FROM t FOR SHARE", [[]]),
    ("SELECT * FROM t for key share NOWAIT", "SELECT * FROM t FOR SHARE NOWAIT", [[]]),
]


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE t (k INT PRIMARY KEY)")
        for query, control, right in CASES:
            try:
                got = db.execute(control if CONTROL else query).fetchall()
            except psycopg.Error as error:
                got = error.sqlstate
            if got not in right:
                wrong.append(f"{query} gave {got}, not one of {right}")
    return wrong


run(check)
