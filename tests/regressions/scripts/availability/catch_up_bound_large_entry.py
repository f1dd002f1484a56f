"""Promise 5's bound is missed after one large entry, since it counts entries and not bytes.

Steps: a relay holds each link to the log to 200 Mbit/s. proj2 is down while one transaction of 60 MB commits.
Start it, with nothing else running, and time it until it serves.
Expected: within `1 s + B / A`, with `B` the entries that it lacked and `A` the rate that its own status reports.
Got: 2.6 s, against a bound of 1.2. The wait for the first entry is no part of `A`. For all later ones
it is, so that there the bound only restates whatever time was taken.
"""

import contextlib
import http.client
import json
import os
import socket
import threading
import time
from typing import Any

from rig import Cluster, run, wait_for

BYTES_A_SECOND = 25_000_000
#: Each log replica listens this far above its address, and the relay takes the address.
SHIFT = 50


def background(work: object, *args: object) -> threading.Thread:
    thread = threading.Thread(target=work, args=args, daemon=True)
    thread.start()
    return thread


def pump(source: socket.socket, sink: socket.socket) -> None:
    sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    free = 0.0
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 18):
            free = max(free, time.monotonic() - 0.05) + len(data) / BYTES_A_SECOND
            time.sleep(max(0, free - time.monotonic()))
            sink.sendall(data)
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
        background(pump, near, far)
        background(pump, far, near)


class Capped(Cluster):
    def start(self, *names: str, **env: str) -> None:
        for name in names:
            if name in self.logs:
                port = self.ports[name]
                background(relay, socket.create_server(("127.0.0.1", port)), port + SHIFT)
                super().start(name, DAYBOOK_LISTEN=f"127.0.0.1:{port + SHIFT}")
            else:
                super().start(name)


def health(port: int) -> dict[str, Any]:
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=5)
    try:
        connection.request("GET", "/health")
        return json.load(connection.getresponse())
    except OSError:
        return {}


def check() -> list[str]:
    with Capped(projections=2) as c, c.connect() as db:
        db.execute("CREATE TABLE scans (body BYTEA)")
        time.sleep(2)
        had = c.status()["proj2"]["durable_position"]
        c.kill("proj2")
        scans = [os.urandom(15_000_000) for _ in range(4)]
        db.execute("INSERT INTO scans VALUES (%b), (%b), (%b), (%b)", scans)
        time.sleep(1)
        behind = c.status()["proj1"]["applied_position"] - had
        c.start("proj2")
        wait_for("it to listen", lambda: health(c.ports["proj2"]))
        healed = time.monotonic()
        wait_for("it to serve", lambda: health(c.ports["proj2"]).get("state") == "serving")
        took, rate = time.monotonic() - healed, health(c.ports["proj2"])["apply_rate"]
        bound = 1 + behind / rate if rate else float("inf")
        line = (
            f"{behind} behind, with A = {rate}: current after {took:.1f} s, against {bound:.1f} s"
        )
        return [line] if took > bound + 0.3 else []


run(check)
