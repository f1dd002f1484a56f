"""A query that is bound just before its position commits gets 0A000, though no schema changed (W174 remains).

Promise: P24 and P26 (a committed position is answered exactly, and a later one gets YD001).
Steps: Parse and Bind `SELECT v FROM t AS OF POSITION p WHERE k = $1` while p is ahead, with no Describe.
Commit past p, and Execute.
Expected: the row, or YD001. Got: 0A000, "cached plan must not change result type".
CONTROL=1 commits past p between Parse and Bind.
"""

import os
import struct
import time

from rig import Cluster, run
from wire import Wire

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster() as c, c.connect() as admin:
        admin.execute("CREATE TABLE t (k INT PRIMARY KEY, v TEXT); CREATE TABLE other (n INT)")
        admin.execute("INSERT INTO t VALUES (7, 'seven')")
        position = int(admin.info.parameter_status("daybook.position") or "") + 40
        wire = Wire(c)

        def commit_past_it() -> None:
            wire.send(b"H", b"")
            wire.file.flush()
            time.sleep(1)
            for _ in range(50):
                admin.execute("INSERT INTO other VALUES (1)")

        sql = f"SELECT v FROM t AS OF POSITION {position} WHERE k = $1".encode()
        wire.send(b"P", b"\0" + sql + b"\0" + struct.pack("!hi", 1, 23))
        if CONTROL:
            commit_past_it()
        wire.send(b"B", b"\0\0" + struct.pack("!hhhiihh", 1, 1, 1, 4, 7, 1, 1))
        if not CONTROL:
            commit_past_it()
        wire.send(b"E", b"\0\0\0\0\0")
        wire.send(b"S", b"")
        replies = wire.replies()
        error = replies.get(b"E", b"")
        if b"CYD001" in error or replies.get(b"D", b"").endswith(b"seven"):
            return []
        return [f"expected its row or YD001, got {error[:80]!r}"]


run(check)
