"""postgres.js 4 never recovers from an ALTER. This sends its messages itself.

It prepares a statement again only for an error that comes before BindComplete, as PostgreSQL's does.
Steps: describe `SELECT *`, add a column, and run it three times.
Expected: a row, or such an error. CONTROL=1 leaves the ALTER out.
"""

import os

from rig import Cluster, run
from wire import Wire


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE rx AS SELECT 60 AS dose")
        wire = Wire(c)
        for message in (b"P", b"q\0SELECT * FROM rx\0\0\0"), (b"D", b"Sq\0"), (b"S", b""):
            wire.send(*message)
        assert b"T" in wire.replies()
        if os.environ.get("CONTROL") != "1":
            db.execute("ALTER TABLE rx ADD note text")
        for _ in range(3):
            for message in (b"B", b"\0q\0" + bytes(6)), (b"E", bytes(5)), (b"S", b""):
                wire.send(*message)
            replies = wire.replies()
            if b"D" in replies or (b"2" not in replies and b"C0A000\0" in replies[b"E"]):
                return []
        return ["each try is refused only after BindComplete"]


run(check)
