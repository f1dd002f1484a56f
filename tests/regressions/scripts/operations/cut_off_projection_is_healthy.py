"""A projection that has lost the log refuses every client, yet is `serving`: `/health` gives 200 and `status --wait` exits with 0.

Steps: proj2 reaches the log through a relay. End the relay, and wait until proj2 refuses logins with 57P03.
Expected: not `serving`, which operations.md defines as "Answers clients"; so 503, and `--wait` fails.
Got: `serving`, 200 and exit 0, so a load balancer keeps sending it clients, and a rolling restart goes on to the next node.

CONTROL=1 leaves the relay up.
"""

import contextlib
import http.client
import os
import re
import shutil
import socket
import threading
import time

import psycopg
from rig import Cluster, daybook, run

CONTROL = os.environ.get("CONTROL") == "1"


class Relay:
    def __init__(self, target: int) -> None:
        self.target = target
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.port: int = self.listener.getsockname()[1]
        self.sockets = [self.listener]
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self) -> None:
        with contextlib.suppress(OSError):
            while True:
                pair = [
                    self.listener.accept()[0],
                    socket.create_connection(("127.0.0.1", self.target)),
                ]
                self.sockets += pair
                for ends in (pair, pair[::-1]):
                    threading.Thread(target=self.pump, args=ends, daemon=True).start()

    def pump(self, source: socket.socket, sink: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                sink.sendall(data)

    def cut(self) -> None:
        for one in self.sockets:
            with contextlib.suppress(OSError):
                one.shutdown(socket.SHUT_RDWR)


def shorten_staleness(c: Cluster) -> None:
    c.config.write_text(
        re.sub(r"stale_after_ms = \d+", "stale_after_ms = 2000", c.config.read_text())
    )


def refusal(c: Cluster) -> str:
    try:
        c.connect("proj2").close()
    except psycopg.OperationalError as error:
        return str(error).split("FATAL:")[-1].split("\n")[0].strip()
    return ""


def check() -> list[str]:
    with Cluster(projections=2, before_start=shorten_staleness) as c:
        relay, own, shared = Relay(c.ports["log1"]), c.scratch / "machine", c.config
        c.stop("proj2")
        shutil.copytree(c.dir / "keys", own / "keys")
        shutil.move(c.dir / "proj2", own)
        c.config = own / "cluster.toml"
        c.config.write_text(shared.read_text().replace(f":{c.ports['log1']}", f":{relay.port}"))
        c.start("proj2")
        c.config = shared
        c.settle()
        if not CONTROL:
            relay.cut()
        time.sleep(6)
        before = refusal(c)
        page = http.client.HTTPConnection("127.0.0.1", c.ports["proj2"], timeout=5)
        page.request("GET", "/health")
        code = page.getresponse().status
        waited = daybook("status", "--config", c.config, "--wait", 1)
        if bool(before and refusal(c)) == CONTROL:
            raise RuntimeError(f"the relay did not have its effect: {before!r}")
    wrong = [f"/health gave {code}"] * (code == 200) + ["`status --wait` exited with 0"] * (
        waited.returncode == 0
    )
    return [f"{what}, while proj2 refused every client: {before}" for what in wrong if before]


run(check)
