"""The change feed of a small table can never get past another table's large entry, on a link that carries it in 2.4 s.

Steps: three log replicas, with a relay that holds each link to 200 Mbit/s, a speed that docs/performance/recovery.md
measures. One transaction saves 60 MB of scans, and then one row goes into `rx`. On the idle cluster, a follower asks for
`daybook.changes(p, 'rx')` three times, with a rest between. CONTROL=1 saves the same 60 MB in 60 transactions.
Expected: the row, after about 2.5 s, which is half of the wait limit (P40, P55).
Got: YD003 each time. Each request for the entry is given up after 0.1 s, 0.2 s, 0.4 s ..., and sent again to another replica.
"""

import contextlib
import os
import socket
import threading
import time

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
BYTES_A_SECOND = 25_000_000
#: Each log replica listens this far above its address, and the relay takes the address.
SHIFT = 50
carried = [0]


def pump(source: socket.socket, sink: socket.socket) -> None:
    sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    free = 0.0
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 18):
            free = max(free, time.monotonic() - 0.02) + len(data) / BYTES_A_SECOND
            time.sleep(max(0, free - time.monotonic()))
            sink.sendall(data)
            carried[0] += len(data)
    with contextlib.suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)


def relay(server: socket.socket, port: int) -> None:
    while True:
        near, _ = server.accept()
        try:
            far = socket.create_connection(("127.0.0.1", port))
        except OSError:
            near.close()
            continue
        for ends in (near, far), (far, near):
            threading.Thread(target=pump, args=ends, daemon=True).start()


class Capped(Cluster):
    def start(self, *names: str, **env: str) -> None:
        for name in names:
            if name in self.logs:
                port = self.ports[name]
                server = socket.create_server(("127.0.0.1", port))
                threading.Thread(target=relay, args=(server, port + SHIFT), daemon=True).start()
                super().start(name, DAYBOOK_LISTEN=f"127.0.0.1:{port + SHIFT}")
            else:
                super().start(name)


def check() -> list[str]:
    with Capped(logs=3) as c, c.connect() as db:
        db.execute("CREATE TABLE scans (body bytea); CREATE TABLE rx (id int PRIMARY KEY)")
        start = db.info.parameter_status("daybook.position")
        db.execute("SET daybook.wait_limit = '60s'")
        with contextlib.nullcontext() if CONTROL else db.transaction():
            for _ in range(60):
                db.execute("INSERT INTO scans VALUES (%b)", [os.urandom(1_000_000)])
        db.execute("INSERT INTO rx VALUES (1)")
        db.execute("SELECT 1")
        db.execute("RESET daybook.wait_limit")
        wrong = []
        for _ in range(3):
            time.sleep(4)
            began, before = time.monotonic(), carried[0]
            try:
                rows = db.execute(f"SELECT op FROM daybook.changes({start}, 'rx')").fetchall()
                print(f"{rows} after {time.monotonic() - began:.1f} s")
                return [] if rows == [("insert",)] else [f"the feed gave {rows}"]
            except psycopg.Error as error:
                sent = (carried[0] - before) // 1_000_000
                wrong.append(
                    f"{error.sqlstate} after {time.monotonic() - began:.1f} s and {sent} MB: {error}"
                )
        return wrong


run(check)
