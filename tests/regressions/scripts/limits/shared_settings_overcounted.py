"""A session has 16 KB of settings, and sets one small one before each insert. It must commit.

CONTROL=1 leaves the long settings out.
"""

import os

import psycopg
from rig import Cluster, run


def check() -> list[str]:
    with Cluster() as c:
        session = c.connect()
        session.execute("CREATE TABLE t (k INT PRIMARY KEY)")
        for name in () if os.environ.get("CONTROL") else ("claims", "context"):
            session.execute(f"SET app.{name} = '{'x' * 8000}'")
        session.execute("BEGIN")
        try:
            for first in range(0, 22_000, 1000):
                rows = range(first, first + 1000)
                session.execute(
                    ";".join(f"SET LOCAL app.row = {k}; INSERT INTO t VALUES ({k})" for k in rows)
                )
            session.execute("COMMIT")
        except psycopg.Error as error:
            return [f"after {first} inserts: {error.sqlstate} {str(error).splitlines()[0]}"]
    return []


run(check)
