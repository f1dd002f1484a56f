"""Under AS OF, entries after the position read decided whether a time could start history().

Steps: commit two writes. As of the first, ask for the history from a time just after the second.
Expected: the row of the first, as before the second. Got: YD001. CONTROL=1 starts at the time of the first.
"""

import os

import psycopg
from rig import Cluster, run

AHEAD = "0 s" if os.environ.get("CONTROL") == "1" else "4.9 s"


def check() -> list[str]:
    with Cluster() as c:
        db = c.connect()
        db.execute("CREATE TABLE t (id int PRIMARY KEY)")
        [(position,)] = db.execute("INSERT INTO t VALUES (1) RETURNING _position")
        db.execute("INSERT INTO t VALUES (2)")
        query = f"SELECT id FROM history('t', now() + INTERVAL '{AHEAD}') AS OF POSITION {position}"
        try:
            rows = db.execute(query).fetchall()
        except psycopg.Error as error:
            return [f"a later entry made it {error.sqlstate}"]
        return [] if rows == [(1,)] else [f"expected row 1, got {rows}"]


run(check)
