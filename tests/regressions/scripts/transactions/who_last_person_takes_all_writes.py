"""A write is stored under another person than the one who was named when it was made, or under none.

Steps: 1. One transaction names a technician and writes a fill, then names a pharmacist and writes the check of it.
2. A function names a person, writes, and clears the name again, inside its caller's transaction.
Expected: each row has the person who was named at its write. An entry has one person, so a refusal will do.
Got: the pharmacist has both rows, and the third has no person. There is no notice.
CONTROL=1 commits after each write.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
NAME = "SET LOCAL daybook.person = '{}'"
SPLIT = ["COMMIT", "BEGIN"] if CONTROL else []
CASES = [
    [
        NAME.format("technician"),
        "INSERT INTO step VALUES (1, 'technician')",
        *SPLIT,
        NAME.format("pharmacist"),
        "INSERT INTO step VALUES (2, 'pharmacist')",
    ],
    [
        NAME.format("clerk"),
        "INSERT INTO step VALUES (3, 'clerk')",
        *SPLIT,
        "SET LOCAL daybook.person TO DEFAULT",
    ],
]


def check() -> list[str]:
    with Cluster() as c:
        db = c.connect()
        db.execute("CREATE TABLE step (id INT PRIMARY KEY, named TEXT)")
        for statements in CASES:
            before = db.execute("SELECT * FROM step").fetchall()
            try:
                for statement in ["BEGIN", *statements, "COMMIT"]:
                    db.execute(statement)
            except psycopg.Error as error:
                if CONTROL or not (error.sqlstate or "").startswith(("0A", "25", "55")):
                    raise
                db.execute("ROLLBACK")
                assert db.execute("SELECT * FROM step").fetchall() == before, (
                    "a refused transaction left rows"
                )
        rows = db.execute("SELECT id, named, _person FROM step").fetchall()
        return [
            f"row {key}: expected {named} or a refusal, got {got}"
            for key, named, got in rows
            if got != named
        ]


run(check)
