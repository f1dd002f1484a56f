"""A transaction reads a row, which changes. The horizon passes it, it idles, names its request and locks a table.

It is owed 40001, which a retry loop runs again, as it gets with no id or no idling. It gets YD002.
CONTROL=1 sets no request id.
"""

import os
import time

import psycopg
from rig import Cluster, run


def check() -> list[str]:
    with Cluster() as c, c.connect() as admin:
        admin.execute("CREATE TABLE t (k INT PRIMARY KEY, v INT); INSERT INTO t VALUES (1, 0)")
        db = c.connect()
        db.execute("BEGIN")
        db.execute("SELECT v FROM t WHERE k = 1")
        admin.execute("UPDATE t SET v = 1")
        position = int(admin.execute("SHOW daybook.position").fetchone()[0])
        admin.execute(f"CALL daybook.advance_horizon({position})")
        time.sleep(3)
        if not os.environ.get("CONTROL"):
            db.execute("SET LOCAL daybook.request_id = 'r'")
        try:
            db.execute("LOCK TABLE t")
        except psycopg.Error as error:
            return [] if error.sqlstate == "40001" else [f"{error.sqlstate} {error}"]
    return []


run(check)
