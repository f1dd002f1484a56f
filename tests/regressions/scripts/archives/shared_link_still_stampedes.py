"""On a shared link five times as fast as the writes, projections pile onto one join, and the archive stops. Needs $WEED.

Promises: P147, P229, and archive.md: "Where all share one slow link, one is left to work alone."
Steps: twelve projections archive to S3 through one link of 3 MB/s each way. A client writes 0.6 MB/s
for 115 s. There is no fault. Then every node is killed, and the archive is restored.
Expected: at most the last 10 s of acknowledged writes are lost. Got: all since the first join began.
CONTROL=1 has one projection, on the same link and with the same writes.
"""

import os
import socket
import threading
import time
from contextlib import suppress

from rig import Cluster, daybook, run
from weed import Weed

CONTROL = os.environ.get("CONTROL") == "1"
LINK_BYTES_A_SECOND = 3e6
WRITES, WRITE_GAP = 460, 0.25


class Uplink:
    """A proxy on loopback. All uploads share one rate, and so do all downloads."""

    def __init__(self, target: int) -> None:
        self.target, self.server = target, socket.create_server(("127.0.0.1", 0))
        self.lock, self.free_at, self.sent = threading.Lock(), [0.0, 0.0], 0
        self.endpoint = f"http://127.0.0.1:{self.server.getsockname()[1]}"
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self) -> None:
        while True:
            near, _ = self.server.accept()
            far = socket.create_connection(("127.0.0.1", self.target))
            for args in ((near, far, True), (far, near, False)):
                args[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.pump, args=args, daemon=True).start()

    def pump(self, source: socket.socket, sink: socket.socket, is_upload: bool) -> None:
        with suppress(OSError):
            while data := source.recv(32768):
                with self.lock:
                    start = max(self.free_at[is_upload], time.monotonic() - 0.05)
                    self.free_at[is_upload] = due = start + len(data) / LINK_BYTES_A_SECOND
                    self.sent += len(data) * is_upload
                time.sleep(max(0, due - time.monotonic()))
                sink.sendall(data)
        with suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


def check() -> list[str]:
    with Weed() as weed:
        link, url, acknowledged = Uplink(weed.base + 6), "s3://records/pharmacy", {}
        os.environ["AWS_ENDPOINT_URL_S3"] = link.endpoint
        with Cluster(projections=1 if CONTROL else 12) as c:
            admin = c.connect()
            admin.execute("CREATE TABLE scans (image BYTEA)")
            daybook("archive", "set", "--config", c.config, url).check_returncode()
            start = time.monotonic()
            for n in range(WRITES):
                time.sleep(max(0, start + n * WRITE_GAP - time.monotonic()))
                admin.execute("INSERT INTO scans VALUES (%b)", [os.urandom(150_000)])
                [(position,)] = admin.execute("SHOW daybook.position")
                acknowledged[int(position)] = time.monotonic()
            end = time.monotonic()
            c.kill(*c.ports)
            done = daybook(
                "restore", "--from", url, "--keys", c.dir, "--dir", c.scratch / "new",
                "--logs", 1, "--projections", 1, "--base-port", c.ports["proj1"],
            )  # fmt: skip
            done.check_returncode()
            reached = int(done.stdout.split("to position ")[-1].split()[0])
            lost = [at for position, at in acknowledged.items() if position > reached]
            seconds = end - min(lost, default=end)
            line = f"the last {seconds:.0f} s are lost: {len(lost)} of {WRITES} writes"
            print(f"{line}. The link carried {link.sent >> 20} MiB in {end - start:.0f} s")
            return [line] if seconds > 10 else []


run(check)
