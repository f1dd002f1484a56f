"""The exact repeat of a request under its id saves its second write again, if its first has a named portal and a Flush.

Steps, twice: SET the id; Execute a write in portal p; Flush; Execute another write; Sync.
Expected: one row each, or an error. Got: no error, and the second row twice. CONTROL=1 uses the unnamed portal.
"""

import os

from rig import Cluster, run
from wire import Wire

PORTAL = b"" if os.environ.get("CONTROL") == "1" else b"p"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE fills (id int); CREATE TABLE charges (id int)")
        wire = Wire(c)
        for _ in range(2):
            wire.send(b"Q", b"SET daybook.request_id = 'r'\0")
            wire.replies()
            for table, portal, end in (b"fills", PORTAL, b"H"), (b"charges", b"", b"S"):
                wire.send(b"P", b"\0INSERT INTO " + table + b" VALUES (1)" + bytes(3))
                wire.send(b"B", portal + bytes(8))
                wire.send(b"E", portal + bytes(5))
                wire.send(end, b"")
            wire.replies()
        [saved] = db.execute("SELECT (SELECT count(*) FROM fills), (SELECT count(*) FROM charges)")
        return [f"one request was sent twice, and its two tables have {saved} rows"] * (
            max(saved) > 1
        )


run(check)
