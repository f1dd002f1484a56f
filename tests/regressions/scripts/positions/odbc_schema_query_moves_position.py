"""psqlODBC's own `select current_schema()` does not move `daybook.position` (P95).

Steps: read a table. Another connection inserts. Send the query with which the driver describes a result.
Expected: the position of the read. Got: a later one, so a follower of the feed would miss the row.
CONTROL=1 leaves the driver's query out.
"""

import os

from rig import Cluster, run


def check() -> list[str]:
    with Cluster() as c, c.connect() as db, c.connect() as writer:
        writer.execute("CREATE TABLE rx (id INT)")
        db.execute("SELECT * FROM rx")
        read = db.execute("SHOW daybook.position").fetchone()
        writer.execute("INSERT INTO rx VALUES (1)")
        if os.environ.get("CONTROL") != "1":
            db.execute("select current_schema()")
        shown = db.execute("SHOW daybook.position").fetchone()
        return [] if shown == read else [f"the rows are of {read}, but the position is {shown}"]


run(check)
