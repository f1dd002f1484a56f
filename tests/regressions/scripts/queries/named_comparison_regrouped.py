"""An operator follows `OPERATOR(pg_catalog.=)` or `LIKE ANY (...)`, where PostgreSQL computes it last.
Expected: its answer, or 0A000. CONTROL=1 adds the brackets.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"

# A query, its control, and the answers or codes that are right for it.
CASES = [
    (
        "SELECT 'ab' OPERATOR(pg_catalog.=) 'a' || 'b'",
        "SELECT ('ab' OPERATOR(pg_catalog.=) 'a') || 'b'",
        [[("falseb",)], "0A000"],
    ),
    (
        "SELECT 'a' LIKE ANY (ARRAY['a']) || 'b'::text",
        "SELECT ('a' LIKE ANY (ARRAY['a'])) || 'b'::text",
        [[("trueb",)], "0A000"],
    ),
    (
        "SELECT 3 OPERATOR(pg_catalog.=) 1 + 2",
        "SELECT 3 OPERATOR(pg_catalog.=) (1 + 2)",
        [[(True,)]],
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
