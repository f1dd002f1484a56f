"""Cancelling one statement breaks a cursor that the session has open.

Steps: open a cursor WITH HOLD over a slow query, and fetch a row. Run another statement, and cancel it. Fetch on.
Expected: the cursor's next rows, as on PostgreSQL. The cancel was for the other statement.
Got: 57014 from the FETCH, and the cursor is closed.

CONTROL=1 lets the other statement end by itself.
"""

import contextlib
import os
import threading

import psycopg
from rig import Cluster, run

# The first 400 rows come at once. The query is still working on row 600 when the cancel arrives.
SLOW = "SELECT g, repeat('x', 1000), pg_sleep(CASE g WHEN 600 THEN 1.5 ELSE 0 END) FROM generate_series(1, 1000) g"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute(f"DECLARE report CURSOR WITH HOLD FOR {SLOW}")
        db.execute("FETCH 1 FROM report")
        if os.environ.get("CONTROL") != "1":
            threading.Timer(0.2, db.cancel_safe).start()
        with contextlib.suppress(psycopg.errors.QueryCanceled):
            db.execute("SELECT pg_sleep(0.7)")
        db.execute("SELECT pg_sleep(0.1)")
        try:
            rows = db.execute("FETCH ALL FROM report").rowcount
        except psycopg.errors.QueryCanceled:
            return ["a FETCH that nobody cancelled got 57014"]
        return [f"the cursor had {rows} more rows, and not 999"] * (rows != 999)


run(check)
