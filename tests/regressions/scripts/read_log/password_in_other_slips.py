"""Slips still put a role's password in the read log for ever (P83).

Steps: send each text. All are refused. The first is a line of docs/auditing.md, pasted into psql. Read `daybook.reads`.
Expected: "No role's password is recorded". Got: each has it. CONTROL=1 sends the like texts that are cut.
"""

import contextlib
import os

import psycopg
from rig import Cluster, run

SLIPS = {
    'URL="postgresql://auditor:hunter2@$place"': "URL=postgresql://auditor:hunter2@$place",
    'psql "postgresql://clerk:hunter2@db/daybook"': "psql postgresql://clerk:hunter2@db/daybook",
    'psql "host=db user=clerk password=hunter2"': "psql host=db user=clerk password=hunter2",
    "UPDATE pg_authid SET rolpassword = 'hunter2' WHERE rolname = 'clerk'": "UPDATE pg_authid SET password = 'hunter2'",
    "UPDATE USER clerk SET PASSWD = 'hunter2'": "ALTER USER clerk SET PASSWD = 'hunter2'",
    "WITH LOGIN PASWORD 'hunter2'": "WITH LOGIN PASSWORD 'hunter2'",
    'ALTER USER clerk SET encrypted_password = "hunter2"': 'ALTER USER clerk SET pwd = "hunter2"',
    "CREATE OR REPLACE USER c hunter2": "CREATE USER c hunter2",
    "BEGIN\nCREATE USER c hunter2": "BEGIN;\nCREATE USER c hunter2",
    "\ufeffCREATE USER c hunter2": "CREATE USER c hunter2",
}


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE ROLE clerk")
        for slip in SLIPS.values() if os.environ.get("CONTROL") == "1" else SLIPS:
            with contextlib.suppress(psycopg.DatabaseError):
                db.execute(slip)
        found = db.execute(
            "SELECT statement, parameters FROM daybook.reads WHERE kind = 'refusal'"
        ).fetchall()
        assert len(found) == len(SLIPS)
        return [f"the read log has: {row}" for row in found if "hunter2" in str(row)]


run(check)
