"""A schema change succeeds, and leaves a table that takes no write, or a view that nobody can read.

Steps:
1. Give a table the check `rx.doses[1] > 0`, rename the table, and insert, update and delete a row.
2. In a session whose zone is five and a half hours east, create a view. Read it from another session.

Expected: the writes and the read succeed, as in PostgreSQL 15, or the schema change is refused.
Got: 1. every write fails with 42P01; 2. every read fails with 22023.

With CONTROL=1 the check does not name its table, and the zone is five hours east.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
CASES = [
    (
        [
            f"CREATE TABLE rx (id int PRIMARY KEY, doses int[], CHECK ({'' if CONTROL else 'rx.'}doses[1] > 0))",
            "INSERT INTO rx VALUES (1, '{5}')",
            "ALTER TABLE rx RENAME TO prescription",
        ],
        [
            "INSERT INTO prescription VALUES (2, '{5}')",
            "UPDATE prescription SET doses = '{6}' WHERE id = 1",
            "DELETE FROM prescription WHERE id = 1",
        ],
    ),
    (
        [
            "CREATE TABLE fill (id int PRIMARY KEY)",
            f"SET TIME ZONE {5 if CONTROL else 5.5}",
            "CREATE VIEW fills AS SELECT id FROM fill",
        ],
        ["SELECT * FROM fills"],
    ),
]


def check() -> list[str]:
    with Cluster() as c:
        wrong = []
        for changes, uses in CASES:
            owner, user = c.connect(), c.connect()
            try:
                for change in changes:
                    owner.execute(change)
            except (psycopg.NotSupportedError, psycopg.DataError):
                continue
            for use in uses:
                try:
                    user.execute(use)
                except (psycopg.ProgrammingError, psycopg.DataError) as error:
                    wrong.append(
                        f"{use}: expected success, got {error.sqlstate} {error.diag.message_primary}"
                    )
        return wrong


run(check)
