"""A client that reads steadily, but slowly, loses its connection as if it read nothing.

Steps: query_limit_seconds = 3. INSERT ... RETURNING 8 MB, and read a row of 8 KB every 30 ms.
Expected: every row. Only "a client that takes none of its output for as long" loses its connection.
Got: the connection ends in mid-result, after the write has committed. CONTROL=1 reads at full speed.
It needs Linux's usual tcp_wmem, of up to 4 MiB.
"""

import os
import struct
import time

from rig import Cluster, run
from wire import Wire


def set_limit(c: Cluster) -> None:
    lines = [
        line for line in c.config.read_text().splitlines() if not line.startswith("query_limit")
    ]
    lines.insert(lines.index("[settings]") + 1, "query_limit_seconds = 3")
    c.config.write_text("\n".join(lines))


def check() -> list[str]:
    with Cluster(before_start=set_limit) as c, c.connect() as db:
        db.execute("CREATE TABLE t (id INT PRIMARY KEY, s TEXT)")
        wire, messages = Wire(c), 0
        sql = (
            b"INSERT INTO t SELECT g, repeat('x', 8000) FROM generate_series(1, 1000) g RETURNING *"
        )
        wire.send(b"Q", sql + b"\0")
        try:
            while wire.receive()[0] != b"Z":
                messages += 1
                time.sleep(0 if os.environ.get("CONTROL") else 0.03)
        except (struct.error, OSError):
            return [f"the connection ended after {messages} messages, read 30 ms apart"]
    return []


run(check)
