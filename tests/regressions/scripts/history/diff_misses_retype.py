"""`diff()` is empty across `REAL` to `DOUBLE PRECISION`, though `AS OF` shows 0.1 become 0.10000000149011612.

CONTROL=1 updates the row instead.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE f (k int PRIMARY KEY, v real); INSERT INTO f VALUES (1, 0.1)")
        a = db.info.parameter_status("daybook.position")
        db.execute("UPDATE f SET v = 0.2" if CONTROL else "ALTER TABLE f ALTER v TYPE float8")
        b = db.info.parameter_status("daybook.position")
        old, new = (db.execute(f"SELECT * FROM f AS OF POSITION {at}").fetchall() for at in (a, b))
        assert old != new
        try:
            [(count,)] = db.execute(f"SELECT count(*) FROM diff('f', {a}, {b})")
        except psycopg.errors.ObjectNotInPrerequisiteState:
            return []
        return [] if count == 1 else [f"{old} became {new}, and the diff has {count} rows"]


run(check)
