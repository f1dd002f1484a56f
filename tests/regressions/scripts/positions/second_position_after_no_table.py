"""A second position that stands after no table is accepted and ignored.

Steps: a dose changes between two positions. A query has one clause after its table, and the other after a column,
a call or the first clause.
Expected: 0A000, for a receipt too. Got: one position's doses, as if they were the other's.
CONTROL=1 leaves out the table's own clause.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
STEPS = [
    "CREATE TABLE rx (id INT PRIMARY KEY, dose INT); INSERT INTO rx VALUES (1, 10)",
    "UPDATE rx SET dose = 20",
]
CASES = [
    "SELECT id, dose {stray} FROM rx {own}",
    "SELECT id FROM rx {own} WHERE dose IS DISTINCT FROM dose {stray}",
    "SELECT id, sum(dose) {stray} FROM rx {own} GROUP BY id",
    "SELECT y.* FROM rx {own} x, LATERAL (SELECT x.dose) {stray} y",
    *([] if CONTROL else ["SELECT dose FROM rx {own} {stray}"]),
]


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        found, clauses = [], []
        for script in STEPS:
            db.execute(script.encode())
            [(position,)] = db.execute("SHOW daybook.position")
            clauses.append(f"AS OF POSITION {position}")
        early, late = clauses
        for case in CASES:
            for own, stray in [(early, late), (late, early)]:
                query = case.format(own="" if CONTROL else own, stray=stray)
                for sql in (query, f"SELECT daybook.receipt('{query}', '{{}}', NULL) IS NULL"):
                    try:
                        found.append(f"{sql}: {db.execute(sql.encode()).fetchall()}")
                    except psycopg.errors.FeatureNotSupported:
                        pass
        return found


run(check)
