"""A client's own `SET DateStyle='ISO';` ends its id, reason and person, and its next write is saved without them.

Steps: no pooler, and no fault. psycopg sets the three with plain SETs, sends `SET DateStyle='ISO';`, and inserts a row.
It then sends all of it again, as a retry does.
Expected: one row, with the reason and the person, or a refusal (P198, P14, P102).
Got: two rows, with neither. The server takes the statement for PgBouncer's, and gives only a notice.
CONTROL=1 puts spaces around the `=`.
"""

import os
from contextlib import suppress

import psycopg
from rig import Cluster, run

STYLE = "SET DateStyle = 'ISO';" if os.environ.get("CONTROL") == "1" else "SET DateStyle='ISO';"


def check() -> list[str]:
    with Cluster() as c, c.connect() as admin:
        admin.execute("CREATE TABLE fills (drug text)")
        for _ in range(2):
            with c.connect() as db, suppress(psycopg.errors.ObjectNotInPrerequisiteState):
                db.execute("SET daybook.person = 'alice'")
                db.execute("SET daybook.reason = 'refill'")
                db.execute("SET daybook.request_id = 'order-17'")
                db.execute(STYLE)
                db.execute("INSERT INTO fills VALUES ('warfarin')")
        rows = admin.execute("SELECT _person, _reason FROM fills").fetchall()
    expected = [("alice", "refill")]
    return [] if rows in (expected, []) else [f"expected {expected} or a refusal, got {rows}"]


run(check)
