"""A bare name under AS OF finds another table once its schema's name is used again.

Expected: the rows of north.rx, which the role may still read.
Got: those of public.rx, because the path is judged by the new schema's grants.
CONTROL=1 does not use the name again.
"""

import os

from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE ROLE ann LOGIN PASSWORD 'pw'; CREATE SCHEMA north")
        db.execute("CREATE TABLE north.rx (id INT); CREATE TABLE rx (id INT)")
        db.execute("GRANT USAGE ON SCHEMA north TO ann; GRANT SELECT ON rx, north.rx TO ann")
        db.execute("INSERT INTO north.rx VALUES (1); INSERT INTO rx VALUES (100)")
        [(then,)] = db.execute("SHOW daybook.position")
        db.execute("ALTER SCHEMA north RENAME TO closed")
        if not CONTROL:
            db.execute("CREATE SCHEMA north")
        with c.connect(user="ann", password="pw") as ann:
            ann.execute("SET search_path = north, public")
            rows = ann.execute(f"SELECT id FROM rx AS OF POSITION {then}".encode()).fetchall()
    return [] if rows == [(1,)] else [f"expected [(1,)], got {rows}"]


run(check)
