"""A window aggregate works out its argument for the rows that its FILTER rejects, and fails on them.

Steps: no fault. `sum(quantity / days) FILTER (WHERE days <> 0) OVER (...)` on a table with one row of 0 days.
The same with a cast of text, behind a FILTER that passes only digits.
Expected: PostgreSQL 15's rows (P207). Without OVER, Daybook's FILTER guards the argument too.
Got: 22012, and 22P02.
CONTROL=1 also guards the argument with CASE.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
CASES = [
    ("quantity / days", "days <> 0", [(3,), (3,), (5,)]),
    ("dose::int", "dose ~ '^[0-9]+$'", [(5,), (5,), (15,)]),
]


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute("""CREATE TABLE rx (id int PRIMARY KEY, quantity int, days int, dose text);
            INSERT INTO rx VALUES (1, 30, 10, '5'), (2, 30, 0, 'as needed'), (3, 60, 30, '10')""")
        for value, test, expected in CASES:
            argument = f"CASE WHEN {test} THEN {value} END" if CONTROL else value
            sql = f"SELECT sum({argument}) FILTER (WHERE {test}) OVER (ORDER BY id) FROM rx"
            got: object
            try:
                got = db.execute(sql).fetchall()
            except psycopg.DataError as error:
                got = error.sqlstate
            if got != expected:
                wrong.append(f"{sql}: expected {expected}, got {got}")
    return wrong


run(check)
