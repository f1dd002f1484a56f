"""A view of a table's feed changes its past rows once a swap is undone.

Steps: make a view of the feed of `rx`. Swap another table in, write to both, and swap back. Make a second view, and move
the horizon up to the views' start.
Expected: the first view has its own table's changes throughout. The second has what the name's own feed has.
Got: the first lost the insert between the swaps, and gained the other table's rows.
CONTROL=1 swaps nothing.
"""

import os

from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
SWAP = "ALTER TABLE rx RENAME TO t; ALTER TABLE other RENAME TO rx; ALTER TABLE t RENAME TO other"


def check() -> list[str]:
    wrong = []
    for starts_between in False, True:
        with Cluster() as c, c.connect() as db:
            db.execute("CREATE TABLE rx (id int PRIMARY KEY); CREATE TABLE other (id int)")
            db.execute("INSERT INTO rx VALUES (1); INSERT INTO other VALUES (99)")
            start = db.info.parameter_status("daybook.position")
            db.execute("CREATE TABLE place (after bigint)")
            feed = """SELECT op, (coalesce(new, old) ->> 'id')::int
                FROM daybook.changes((SELECT after FROM place), 'rx')"""
            db.execute(f"CREATE VIEW first AS {feed}")
            if not CONTROL:
                db.execute(SWAP)
            if starts_between:
                start = db.info.parameter_status("daybook.position")
            db.execute(f"INSERT INTO place VALUES ({start})")
            db.execute("INSERT INTO rx VALUES (2); INSERT INTO other VALUES (3)")
            own = db.execute("SELECT * FROM first").fetchall()
            assert own == [("insert", 2 if CONTROL else 3)], own
            if not CONTROL:
                db.execute(SWAP)
            db.execute(f"CREATE VIEW second AS {feed}")
            expected = {"first": own, "second": db.execute(feed).fetchall()}
            for step in "SELECT 1", f"CALL daybook.advance_horizon({start})":
                db.execute(step)
                for view, rows in expected.items():
                    got = db.execute(f"SELECT * FROM {view}").fetchall()
                    wrong += [f"after {step}, {view} gives {got}, not {rows}"] * (got != rows)
    return wrong


run(check)
