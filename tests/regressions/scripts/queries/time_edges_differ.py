"""An ISO duration ends in half a microsecond, and `age()` spans the hour that New York repeats.
Expected: a minute, as in PostgreSQL, and a positive age. CONTROL=1 avoids the half and that hour.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"

# A query, its control, and the answers or codes that are right for it.
CASES = [
    (
        "SELECT 'PT59.9999995S'::interval::text",
        "SELECT 'PT59.9999996S'::interval::text",
        [[("00:01:00",)]],
    ),
    (
        "SELECT age('2026-11-01 06:00+00'::timestamptz, '2026-11-01 05:59:59+00') > '0'",
        "SELECT age('2026-11-02 06:00+00'::timestamptz, '2026-11-02 05:59:59+00') > '0'",
        [[(True,)]],
    ),
]


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute("SET timezone = 'America/New_York'")
        for query, control, right in CASES:
            try:
                got = db.execute(control if CONTROL else query).fetchall()
            except psycopg.Error as error:
                got = error.sqlstate
            if got not in right:
                wrong.append(f"{query} gave {got}, not one of {right}")
    return wrong


run(check)
