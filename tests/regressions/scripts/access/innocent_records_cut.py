"""The new password rules strip records that hold no password, and that earlier releases kept whole.

Steps: an auditor reads an application's own event table. A role with no grant asks for a prescription.
Expected: each record says which prescription or person was asked for. Got: that is gone.

CONTROL=1 changes one word in each.
"""

import contextlib
import os
import time

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE events (who TEXT, action TEXT, object TEXT, field TEXT)")
        db.execute("CREATE TABLE rx (id TEXT, checker TEXT); CREATE ROLE eve LOGIN PASSWORD 'pw'")
        db.execute(
            "SELECT concat_ws(' ', who, action) FROM events WHERE who = 'staff-77' AND "
            f"action = '{'update' if CONTROL else 'create'}' AND object = 'user' AND field = 'password'"
        )
        with c.connect(user="eve", password="pw") as eve, contextlib.suppress(psycopg.Error):
            name = "Checked by" if CONTROL else "Identified by"
            eve.execute(f'SELECT checker AS "{name}" FROM rx WHERE id = %s', ["88-4410"])
        time.sleep(2)  # Earlier releases commit their records later.
        records = db.execute("SELECT statement, parameters FROM daybook.reads").fetchall()
        return [
            f"{wanted} is not in {[it for it in records if word in str(it)]}"
            for word, wanted in [("concat_ws", "staff-77"), ("checker", "88-4410")]
            if wanted not in str(records)
        ]


run(check)
