"""The log is away for a minute while the upgrade's replay reads it. Expected (P64): serving about 3 s after it is back.
Got: the projection asks nothing for some 10 s more, and longer after a longer outage. CONTROL=1 has it away for 1 s.
"""

import os
import random
import socket
import threading
import time

import rig
from rig import Cluster, run
from stored import Stored

OUTAGE = 1 if os.environ.get("CONTROL") == "1" else 63
BYTES_A_SECOND = int(os.environ.get("BYTES_A_SECOND", "3000000"))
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
        for n in range(24):
            db.execute("INSERT INTO scans VALUES (%s, %b)", [n, PAGE])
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
        rig.wait_for("replay", lambda: carried[0] > 20_000_000)
        c.kill("log1")
        time.sleep(OUTAGE)
        back = time.monotonic()
        c.start("log1", DAYBOOK_LISTEN=f"127.0.0.1:{inner}")
        c.settle(100)
        took = time.monotonic() - back
        return [f"served {took:.1f} s after an outage of {OUTAGE} s ended"] if took > 8 else []


run(check)
