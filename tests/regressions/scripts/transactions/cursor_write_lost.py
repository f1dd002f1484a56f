"""In autocommit, a write whose RETURNING is read through a driver's cursor succeeds, and is not saved.

It sends what pg-cursor and postgres.js do. Both have given their caller the rows, and drop any error, once they send Close.
CONTROL=1 leaves out the other session's update.
"""

import os
import struct

from rig import Cluster, run
from wire import Wire

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute(
            "CREATE TABLE rx (id int PRIMARY KEY, fills int); CREATE TABLE reminders (try int, id int, fills int)"
        )
        db.execute("INSERT INTO rx SELECT g, 0 FROM generate_series(1, 5) g")
        wire = Wire(c)
        for portal, limit in (b"C_1", 5), (b"", 2), (b"C_2", 100):
            write = f"INSERT INTO reminders SELECT {limit}, id, fills FROM rx RETURNING *"
            wire.send(b"P", b"\0" + write.encode() + bytes(3))
            wire.send(b"B", portal + bytes(8))
            wire.send(b"E", portal + b"\0" + struct.pack("!i", limit))
            wire.send(b"H", b"")
            while (reply := wire.receive())[0] not in b"sC":
                assert reply[0] != b"E", reply
            if not CONTROL:
                db.execute("UPDATE rx SET fills = fills + 1 WHERE id = 1")
            wire.send(b"C", b"P" + portal + b"\0")
            wire.send(b"S", b"")
            wire.replies()
            [(saved,)] = db.execute(f"SELECT count(*) FROM reminders WHERE try = {limit}")
            if saved != 5:
                wrong.append(
                    f"a fetch of {limit} gave the inserted rows, but {saved} of 5 are saved"
                )
    return wrong


run(check)
