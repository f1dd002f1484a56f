"""Every row has a bare decimal comma, and an empty last column. Those are also the bytes of rows that end with a separator.

Expected: a refusal, or the value whole. Got: a quantity of 12 and a copay of 50. CONTROL=1 quotes the value.
"""

import os

from loading import load
from rig import Cluster, run

FIELD = '"12,50"' if os.environ.get("CONTROL") == "1" else "12,50"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE t (rx int, quantity numeric, copay numeric)")
        load(c, f"rx,quantity,copay\n1,{FIELD},\n2,{FIELD},\n", "--table", "t")
        found = db.execute("SELECT * FROM t WHERE copay IS NOT NULL").fetchall()
    return [f"the table has {found}"] * bool(found)


run(check)
