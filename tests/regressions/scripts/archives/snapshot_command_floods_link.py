"""`archive snapshot` downloads every small part again and again, and so starves the archive. Needs $WEED.

Promises: P147 (about a second behind), P229 (a lost site loses at most 10 s) and P158. There is no fault.
Steps: a site reaches S3 at 4 MB/s each way. 24 MiB are written slowly enough to stay in small parts.
The operator runs `archive snapshot`, while a client writes five small rows a second.
Expected: it ends in about 35 s, and the archive keeps up, as on 0.5.0.
Got: every two seconds it starts to read all 24 MiB again, and stops none of those that it has given up on.
CONTROL=1 ends the command once it has asked, and waits by `daybook status`.
"""

import os
import socket
import subprocess
import threading
import time
from contextlib import suppress

from rig import DAYBOOK, Cluster, daybook, run
from weed import Weed

CONTROL = os.environ.get("CONTROL") == "1"
SECONDS = int(os.environ.get("WAIT", "75"))
LINK_BYTES_A_SECOND = 4e6


class Way:
    """All connections share its rate."""

    def __init__(self) -> None:
        self.lock, self.free_at, self.carried = threading.Lock(), 0.0, 0

    def pump(self, source: socket.socket, sink: socket.socket) -> None:
        with suppress(OSError):
            while data := source.recv(16384):
                with self.lock:
                    start = max(self.free_at, time.monotonic() - 0.05)
                    self.free_at = due = start + len(data) / LINK_BYTES_A_SECOND
                    self.carried += len(data)
                # As with fair queuing, a short message passes the long ones.
                time.sleep(max(0, due - time.monotonic()) * (len(data) > 8192))
                sink.sendall(data)
        with suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


class Link:
    def __init__(self, target: int) -> None:
        self.target, self.server = target, socket.create_server(("127.0.0.1", 0))
        self.up, self.down = Way(), Way()
        self.endpoint = f"http://127.0.0.1:{self.server.getsockname()[1]}"
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self) -> None:
        while True:
            near, _ = self.server.accept()
            far = socket.create_connection(("127.0.0.1", self.target))
            for way, ends in ((self.up, (near, far)), (self.down, (far, near))):
                ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=way.pump, args=ends, daemon=True).start()


def scenario(c: Cluster, link: Link) -> list[str]:
    admin = c.connect()
    admin.execute("CREATE TABLE scans (image BYTEA)")
    daybook("archive", "set", "--config", c.config, "s3://records/pharmacy").check_returncode()

    def write(size: int) -> None:
        admin.execute("INSERT INTO scans VALUES (%b)", (os.urandom(size),))
        time.sleep(0.2)

    for _ in range(96):
        write(1 << 18)
    for _ in range(15):
        write(10)
    wanted = int(admin.info.parameter_status("daybook.position"))
    began, before, lag, is_done = time.monotonic(), link.down.carried, 0, False
    with subprocess.Popen([DAYBOOK, "archive", "snapshot", "--config", c.config]) as asking:
        try:
            while not is_done and (took := time.monotonic() - began) < SECONDS:
                if CONTROL and took > 5:
                    asking.kill()
                write(10)
                reports = [it["archives"][0] for it in c.status().values() if "archives" in it]
                lag = max(lag, min(it["lag_ms"] for it in reports))
                is_done = any(it["snapshot_position"] >= wanted for it in reports)
        finally:
            asking.kill()
    line = (
        f"{'a' if is_done else 'no'} snapshot after {took:.0f} s; "
        f"{(link.down.carried - before) >> 20} MiB were read; the lag reached {lag / 1000:.0f} s"
    )
    print(line)
    return [] if is_done and lag < 30_000 else [line]


def check() -> list[str]:
    with Weed() as weed:
        link = Link(weed.base + 6)
        os.environ["AWS_ENDPOINT_URL_S3"] = link.endpoint
        with Cluster(projections=2) as c:
            return scenario(c, link)


run(check)
