"""`'now'`, cast from a column, is as old as the last entry.

CONTROL=1 asks `now()`.
"""

import os
import time

from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        time.sleep(3)
        sent = time.time()
        [(now,)] = db.execute(
            "SELECT now()" if CONTROL else "SELECT x::timestamptz FROM (VALUES ('now')) v (x)"
        )
        age = sent - now.timestamp()
        return [] if age < 1.5 else [f"it was {age:.1f} s old when it was asked"]


run(check)
