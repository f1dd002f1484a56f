"""A driver's own retry after a schema change writes a request a second time, if two short races meet.

Steps: the schema changes between a statement's Describe and its first Execute, under a request id. Before the driver
prepares it again and sends it, unasked, another try of that request commits on another connection.
Expected: one row. Got: two, since the driver's retry has no id. CONTROL=1 has no other try, so there may be no row.
"""

import os

from rig import Cluster, run
from wire import Wire

CONTROL = os.environ.get("CONTROL") == "1"
NAME, WRITE = "SET daybook.request_id = 'r'", "INSERT INTO fills (patient) VALUES (10) RETURNING *"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE fills (patient int)")
        driver = Wire(c)

        def ask(*messages: tuple[bytes, bytes]) -> bytes:
            for tag, body in (*messages, (b"S", b"")):
                driver.send(tag, body)
            return driver.replies().get(b"E", b"")

        prepare = (b"P", b"\0" + WRITE.encode() + bytes(3)), (b"D", b"S\0")
        execute = (b"B", bytes(8)), (b"E", bytes(5))
        driver.send(b"Q", NAME.encode() + b"\0")
        driver.replies()
        assert not ask(*prepare)
        db.execute("ALTER TABLE fills ADD note text")
        assert b"RevalidateCachedQuery" in ask(*execute)
        if not CONTROL:
            db.execute(NAME)
            db.execute(WRITE)
        assert not ask(*prepare)
        ask(*execute)
        [(count,)] = db.execute("SELECT count(*) FROM fills")
        return [f"one request was saved {count} times"] if count > 1 else []


run(check)
