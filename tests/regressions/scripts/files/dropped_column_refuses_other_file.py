"""A file of debits is loaded, an unused column before them is dropped, and a file of credits follows.
Expected: it loads once with `--append` alone. CONTROL=1 keeps the column.
"""

import os

from loading import appends_once, load
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE t (n int, old text, debit int, credit int)")
        debits = "n,debit\n" + "".join(f"{n},{n + 5}\n" for n in range(100))
        assert load(c, debits, "--table", "t").returncode == 0
        if not CONTROL:
            db.execute("ALTER TABLE t DROP COLUMN old")
        credits = "n,credit\n" + "".join(f"{n},{n + 5}\n" for n in range(20, 120))
        return appends_once(c, "credits", {"t": 100}, credits, "--table", "t")


run(check)
