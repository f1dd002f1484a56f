"""A cursor's write still gives its rows and is not saved, if the network stalls for a second between Execute and Flush.

pg-cursor sends the two in separate writes, and drops any error once it has sent Close. CONTROL=1 stalls for 0.1 s.
"""

import os
import struct
import time

from rig import Cluster, run
from wire import Wire

STALL = 0.1 if os.environ.get("CONTROL") == "1" else 2.5


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute(
            "CREATE TABLE rx (id int PRIMARY KEY, fills int); CREATE TABLE reminders (id int, fills int)"
        )
        db.execute("INSERT INTO rx SELECT g, 0 FROM generate_series(1, 5) g")
        wire = Wire(c)
        wire.send(b"P", b"\0INSERT INTO reminders SELECT * FROM rx RETURNING *" + bytes(3))
        wire.send(b"B", b"C_1" + bytes(8))
        wire.send(b"E", b"C_1\0" + struct.pack("!i", 5))
        wire.file.flush()
        time.sleep(STALL)
        wire.send(b"H", b"")
        while (tag := wire.receive()[0]) not in b"sC":
            if tag == b"E":
                return []
        db.execute("UPDATE rx SET fills = 1 WHERE id = 1")
        wire.send(b"C", b"PC_1\0")
        wire.send(b"S", b"")
        wire.replies()
        [(saved,)] = db.execute("SELECT count(*) FROM reminders")
        return (
            [] if saved == 5 else [f"the cursor gave the inserted rows, but {saved} of 5 are saved"]
        )


run(check)
