"""A role ties its sequence to a column of another's table. Expected: 42501.
CONTROL=1 gives it that table, and expects success.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as admin:
        admin.execute("CREATE TABLE rx (k INT); CREATE ROLE r LOGIN PASSWORD 'pw'")
        admin.execute("GRANT CREATE ON SCHEMA public TO r")
        if CONTROL:
            admin.execute("ALTER TABLE rx OWNER TO r")
        with c.connect(user="r", password="pw") as db:
            db.execute("CREATE SEQUENCE a")
            for sql in "CREATE SEQUENCE b OWNED BY rx.k", "ALTER SEQUENCE a OWNED BY rx.k":
                try:
                    db.execute(sql)
                    wrong += [f"{sql} was accepted"] * (not CONTROL)
                except psycopg.errors.InsufficientPrivilege:
                    wrong += [f"{sql} was refused"] * CONTROL
    return wrong


run(check)
