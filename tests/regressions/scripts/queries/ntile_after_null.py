"""`ntile` is NULL for a whole partition if its first argument is. PostgreSQL numbers the later rows.

CONTROL=1 has no NULL.
"""

import os

from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        rows = ("" if CONTROL else "(1, NULL::int), ") + "(2, 2), (3, 2)"
        tiles = f"SELECT ntile(g) OVER (ORDER BY i) n FROM (VALUES {rows}) v (i, g)"
        [(count,)] = db.execute(f"SELECT count(n) FROM ({tiles}) s")
        return [] if count == 2 else [f"{count} rows have a tile, not 2"]


run(check)
