"""The upgrade's replay of the log never gets past an entry that takes over 5 s to arrive, so no projection ever serves again.

Steps: under 0.3.0, load 24 MB in one entry, make a view and move the horizon. Upgrade, with 24 Mbit/s between
projection and log. Expected: serving after some 8 s (P64, P70). CONTROL=1 has a link ten times as fast.
"""

import os
import random
import socket
import threading
import time

from rig import Cluster, daybook, run
from stored import Stored

CONTROL = os.environ.get("CONTROL") == "1"
BYTES_A_SECOND = int(os.environ.get("BYTES_A_SECOND", "30000000" if CONTROL else "3000000"))
#: Every row has the same one, so that the fixture is small. The log cannot see that far back.
PAGE = random.Random(0).randbytes(1_000_000)
carried = [0]


def pump(source: socket.socket, sink: socket.socket) -> None:
    try:
        due = time.monotonic()
        while data := source.recv(65536):
            sink.sendall(data)
            carried[0] += len(data)
            due = max(due, time.monotonic() - 0.1) + len(data) / BYTES_A_SECOND
            time.sleep(max(0, due - time.monotonic()))
    except OSError:
        pass
    for end in source, sink:
        try:
            end.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass


def relay(listener: socket.socket, port: int) -> None:
    while True:
        near, _ = listener.accept()
        try:
            far = socket.create_connection(("127.0.0.1", port))
        except OSError:
            near.close()
            continue
        for ends in (near, far), (far, near):
            threading.Thread(target=pump, args=ends, daemon=True).start()


def make(c: Cluster) -> None:
    with c.connect() as db:
        db.execute("CREATE TABLE scans (id INT PRIMARY KEY, page BYTEA)")
        db.execute("SET daybook.wait_limit = '60s'")
        db.execute("BEGIN")
        for n in range(24):
            db.execute("INSERT INTO scans VALUES (%s, %b)", [n, PAGE])
        db.execute("COMMIT")
        db.execute("CREATE VIEW pages AS SELECT id FROM scans")
        position = db.info.parameter_status("daybook.position")
        db.execute(f"CALL daybook.advance_horizon({position})".encode())


def check() -> list[str]:
    with Stored("0.3.0", make, starts=False) as c:
        inner = c.ports["log1"] + 1
        listener = socket.create_server(("127.0.0.1", c.ports["log1"]))
        threading.Thread(target=relay, args=(listener, inner), daemon=True).start()
        c.start("log1", DAYBOOK_LISTEN=f"127.0.0.1:{inner}")
        c.start("proj1")
        done = daybook("status", "--config", c.config, "--wait", 45)
        if done.returncode == 0:
            return []
        advice = " ".join(done.stdout.split("\n\n")[-1].split())
        return [f"not serving after 45 s and {carried[0] >> 20} MiB on the link: {advice}"]


run(check)
