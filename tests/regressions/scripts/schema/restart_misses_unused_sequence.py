"""`TRUNCATE ... RESTART IDENTITY` misses an owned sequence whose default was dropped.

CONTROL=1 keeps the default.
"""

import os

from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE SEQUENCE s; CREATE TABLE own (k int DEFAULT nextval('s'))")
        db.execute("ALTER SEQUENCE s OWNED BY own.k")
        db.execute("INSERT INTO own DEFAULT VALUES")
        if not CONTROL:
            db.execute("ALTER TABLE own ALTER k DROP DEFAULT")
        db.execute("TRUNCATE own RESTART IDENTITY")
        if not CONTROL:
            db.execute("ALTER TABLE own ALTER k SET DEFAULT nextval('s')")
        [(got,)] = db.execute("INSERT INTO own DEFAULT VALUES RETURNING k")
        return [] if got == 1 else [f"the next value is {got}"]


run(check)
