"""Spacing or a comment in an argument of EXECUTE that reads the clock makes a repeat another request.

Steps: no fault. Under one id, send `EXECUTE fill (now() + interval '1 day')`, and again without the spaces around the plus.
Expected: the first try's result (P14: spacing makes no difference). Got: 22023.
CONTROL=1 has a constant in place of `now()`.
"""

import os

import psycopg
from rig import Cluster, run

START = "date('2027-01-01')" if os.environ.get("CONTROL") == "1" else "now()"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE rx (due timestamptz); PREPARE fill AS INSERT INTO rx VALUES ($1)")
        for plus in (" + ", "+"):
            try:
                db.execute(f"""BEGIN; SET LOCAL daybook.request_id = 'order-17';
                    EXECUTE fill ({START}{plus}interval '1 day'); COMMIT""")
            except psycopg.errors.InvalidParameterValue:
                return ["a repeat with other spacing: expected success, got 22023"]
    return []


run(check)
