"""The manual's recipe for undoing a bad update works as it is written.

Promise: undo.md.
Steps: each of its blocks is run, with the position that its own first query finds.
Expected: the earlier doses are back, the later one stays, and the last query lists that row.
CONTROL=1 changes nothing.
"""

import re
from pathlib import Path

from rig import Cluster, run

PAGE = Path(__file__).parents[4] / "docs/undo.md"


def check() -> list[str]:
    setup, find, *steps, review = re.findall(r"(?s)```sql\n(.*?);\n```", PAGE.read_text())
    with Cluster() as c:
        db = c.connect()
        for statement in setup.split(";"):
            db.execute(statement)
        bad = db.execute(find).fetchall()[0][0]
        for statement in ";".join(steps).split(";"):
            db.execute(re.sub(r"\b17\b", str(bad), statement))
        rows = db.execute("SELECT id, dose FROM rx ORDER BY id").fetchall()
        got = rows, db.execute(review).fetchall()
        return [f"it gave {got}"] * (got != ([(1, 5), (2, 10), (3, 25)], [(3, 20, 25, "admin")]))


run(check)
