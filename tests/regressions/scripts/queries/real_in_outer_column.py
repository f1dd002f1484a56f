"""`1.1::real IN (1.1, outer.x)` is false, and true in PostgreSQL.

CONTROL=1 has a constant for the outer query's column.
"""

import os

from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        item = "5::real" if CONTROL else "o.x"
        [(got,)] = db.execute(
            f"SELECT (SELECT 1.1::real IN (1.1, {item})) FROM (SELECT 5::real x) o"
        )
        return [] if got is True else [f"it gave {got}"]


run(check)
