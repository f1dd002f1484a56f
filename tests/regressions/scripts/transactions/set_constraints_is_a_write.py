"""`SET CONSTRAINTS` in a read-only transaction. Expected: it succeeds, as in PostgreSQL.
CONTROL=1 leaves out `READ ONLY`.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("BEGIN" if CONTROL else "BEGIN READ ONLY")
        try:
            db.execute("SET CONSTRAINTS ALL IMMEDIATE")
        except psycopg.Error as error:
            return [f"it gets {error.sqlstate}"]
    return []


run(check)
