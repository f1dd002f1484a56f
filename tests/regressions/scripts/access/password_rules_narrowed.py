"""Passwords that the rules before this change withheld enter the read log.

Expected (P83): none is recorded. CONTROL=1 has one space between the keyword and its string.
"""

import os
from contextlib import suppress

import psycopg
from rig import Cluster, run, wait_for

TEXTS = [
    "SELECT $$ALTER ROLE a PASSWORD -- rotated\n'hunter2'$$",
    "SELECT E'ALTER ROLE a PASSWORD\\n''hunter2'''",
    "SELECT $$ALTER ROLE a PASSWORD'!hunter2'$$",
    "SELECT $$ALTER ROLE a PASSWORD\n-- rotated\n'hunter2'$$",
    "CREATE ROLE a LOGIN PASSWORD\u2018hunter2\u2019",
    'CREATE ROLE a IN ROLE b PASWORD "hunter2"',
]
if os.environ.get("CONTROL") == "1":
    TEXTS = [
        "SELECT $$ALTER ROLE a PASSWORD 'hunter2'$$",
        "CREATE ROLE a LOGIN PASSWORD \u2018hunter2\u2019",
    ]


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE ROLE ann LOGIN PASSWORD 'pw'")
        with c.connect(user="ann", password="pw") as ann:
            for sql in [*TEXTS, "SELECT 'the end'"]:
                with suppress(psycopg.Error):
                    ann.execute(sql)

        def recorded() -> list[str]:
            return [row[0] or "" for row in db.execute("SELECT statement FROM daybook.reads")]

        wait_for("the records", lambda: "SELECT 'the end'" in recorded())
        return [f"recorded: {sql!r}" for sql in recorded() if "hunter2" in sql]


run(check)
