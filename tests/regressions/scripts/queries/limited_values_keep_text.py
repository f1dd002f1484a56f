"""`INSERT ... VALUES ... LIMIT` types its values by their columns, and so saves other text than PostgreSQL.

CONTROL=1 has no quoted value.
"""

import os

from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        first = "01" if CONTROL else "'01'"
        db.execute(f"CREATE TABLE t (x text); INSERT INTO t VALUES ({first}), (2) LIMIT 2")
        got = db.execute("SELECT x FROM t ORDER BY 1").fetchall()
        return [] if got == [("1",), ("2",)] else [f"it saved {got}"]


run(check)
