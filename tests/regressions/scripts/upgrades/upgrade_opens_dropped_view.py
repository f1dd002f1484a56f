"""After the upgrade from 0.1.0, a grant on a narrowed view that was dropped still opens its earlier, wider query.

Steps: under 0.1.0, make a view of all rows, narrow it, grant it to a clerk, and drop it. Upgrade. The clerk reads the view
AS OF its first day.
Expected: 42501 (P78; changelog 0.2.0: "A grant on a view no longer opens the earlier queries of that view").
Got: the row that the clerk was never granted.

CONTROL=1 drops the view after the upgrade.
"""

import os

import psycopg
from rig import Cluster, run
from stored import Stored

CONTROL = os.environ.get("CONTROL") == "1"


def make(c: Cluster) -> object:
    with c.connect() as db:
        db.execute("CREATE TABLE rx (id INT PRIMARY KEY, branch TEXT)")
        db.execute("INSERT INTO rx VALUES (1, 'north'), (2, 'south')")
        db.execute("CREATE VIEW mine AS SELECT * FROM rx")
        wide = db.info.parameter_status("daybook.position")
        db.execute("CREATE OR REPLACE VIEW mine AS SELECT * FROM rx WHERE branch = 'north'")
        db.execute("CREATE ROLE clerk LOGIN PASSWORD 'pw'")
        db.execute("GRANT SELECT ON mine TO clerk")
        if not CONTROL:
            db.execute("DROP VIEW mine")
    return wide


def check() -> list[str]:
    with Stored("0.1.0", make) as c:
        wide = c.made
        with c.connect() as db:
            db.execute("DROP VIEW IF EXISTS mine")
        with c.connect(user="clerk", password="pw") as clerk:
            try:
                rows = clerk.execute(f"SELECT * FROM mine AS OF POSITION {wide}").fetchall()
            except psycopg.errors.InsufficientPrivilege:
                return []
    return (
        [f"the clerk, who was granted only the north, read {rows}"] if (2, "south") in rows else []
    )


run(check)
