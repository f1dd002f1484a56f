"""A client that reads slowly keeps its query long past the query limit.

With query_limit_seconds = 2, clients start large sorts and read 100 KB a second. After four times the limit none should
be running. CONTROL=1 has them read nothing.
"""

import contextlib
import os
import socket
import time

from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
LIMIT, READERS = 2, 4
SORT = "SELECT g, repeat('x', 1000) || g FROM generate_series(1, 40000) g ORDER BY 2"
ACTIVE = "SELECT count(*) FROM pg_stat_activity WHERE usename = 'ann' AND state = 'active'"


def set_limits(c: Cluster) -> None:
    lines = [line for line in c.config.read_text().splitlines() if not line.startswith("query_")]
    limits = f"query_limit_seconds = {LIMIT}\nquery_memory_mib = 256"
    lines.insert(lines.index("[settings]") + 1, limits)
    c.config.write_text("\n".join(lines))


def check() -> list[str]:
    wrong = []
    with Cluster(before_start=set_limits) as c:
        admin = c.connect()
        admin.execute("CREATE ROLE ann LOGIN PASSWORD 'pw'")
        readers = [c.connect(user="ann", password="pw") for _ in range(READERS)]
        for reader in readers:
            reader.pgconn.send_query(SORT.encode())
        sockets = [socket.socket(fileno=os.dup(it.pgconn.socket)) for it in readers]
        began = time.monotonic()
        while time.monotonic() - began < 4 * LIMIT:
            time.sleep(0.1)
            for it in () if CONTROL else sockets:
                with contextlib.suppress(OSError):
                    it.recv(10_000)
        if count := admin.execute(ACTIVE).fetchone()[0]:
            wrong.append(f"{count} queries were still running at four times the limit")
    return wrong


run(check)
