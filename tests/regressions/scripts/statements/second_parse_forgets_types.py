"""asyncpg with `statement_cache_size=0` has 60 saved as 0 beside an ALTER (P107). This sends its messages itself.

Steps: an unnamed INSERT is described. Its column is widened. It is parsed again, and bound by that description.
Expected: 60, or 0A000. CONTROL=1 leaves out the second Parse.
"""

import os
import struct

from rig import Cluster, run
from wire import Wire

PARSE = b"\0INSERT INTO rx VALUES ($1)\0\0\0"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE rx (dose bigint)")
        wire = Wire(c)
        for message in (b"P", PARSE), (b"D", b"S\0"), (b"H", b""):
            wire.send(*message)
        assert dict(iter(wire.receive, (b"n", b"")))[b"t"] == struct.pack("!hi", 1, 20)
        db.execute("ALTER TABLE rx ALTER dose TYPE numeric")
        if os.environ.get("CONTROL") != "1":
            wire.send(b"P", PARSE)
        wire.send(b"B", b"\0\0" + struct.pack("!hhhiqh", 1, 1, 1, 8, 60, 0))
        wire.send(b"E", bytes(5))
        wire.send(b"S", b"")
        expected = [] if b"C0A000\0" in wire.replies().get(b"E", b"") else [(60,)]
        saved = db.execute("SELECT dose::float8 FROM rx").fetchall()
        return [f"60 was saved as {saved}"] * (saved != expected)


run(check)
