"""A statement is prepared and described, its column is widened, and it is described again, as PgBouncer 1.21
or later does for a new client. The client then encodes a binary COPY by that description, as asyncpg does.
60 must be saved as 60, or refused. `CONTROL=1` leaves out the first client.
"""

import os
import struct

from rig import Cluster, run
from wire import Wire

SIXTY = {20: struct.pack("!q", 60), 1700: struct.pack("!hhhhh", 1, 0, 0, 0, 60)}
PARSE = b"PGBOUNCER_1\0SELECT dose FROM fill LIMIT 1\0\0\0"


def describe(wire: Wire) -> dict[bytes, bytes]:
    wire.send(b"D", b"SPGBOUNCER_1\0")
    wire.send(b"S", b"")
    return wire.replies()


def check() -> list[str]:
    with Cluster() as c:
        db, wire, is_control = c.connect(), Wire(c), os.environ.get("CONTROL")
        db.execute("CREATE TABLE fill (dose bigint)")
        if not is_control:
            wire.send(b"P", PARSE)
            describe(wire)
        db.execute("ALTER TABLE fill ALTER dose TYPE numeric")
        if is_control:
            wire.send(b"P", PARSE)
        replies = describe(wire)
        if b"C0A000\0" in replies.get(b"E", b""):
            return []
        [described] = struct.unpack_from("!i", replies[b"T"], len(b"..dose\0") + 6)
        row = struct.pack("!iihi", 0, 0, 1, len(SIXTY[described])) + SIXTY[described]
        wire.send(b"Q", b"COPY fill (dose) FROM STDIN (FORMAT binary)\0")
        wire.send(b"d", b"PGCOPY\n\xff\r\n\0" + row + b"\xff\xff")
        wire.send(b"c", b"")
        wire.replies()
        saved = db.execute("SELECT dose::int FROM fill")
        return [f"described as OID {described}, 60 was saved as {n}" for (n,) in saved if n != 60]


run(check)
