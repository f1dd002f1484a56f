"""REVOKE returns at once when a replacement answers for a projection whose old process is still serving.

Steps: proj2 reaches the other nodes and the operator through relays, and its clients directly. Cut the relays.
`daybook member replace proj2` at another address, and start the new node. On proj1, revoke a role's SELECT. When that
has returned, the role reads the table AS OF an earlier position on the old proj2.
Expected: a refusal. REVOKE promises to return only once no projection can answer without it.
Got: it returns as soon as the new proj2 has applied it, and the old one gives the rows for the rest of its ten seconds.

With CONTROL=1 the new node is not started.
"""

import contextlib
import os
import shutil
import socket
import subprocess
import threading
import time

import psycopg
from rig import DAYBOOK, Cluster, daybook, run

CONTROL = os.environ.get("CONTROL") == "1"


class Relay:
    def __init__(self, port: int, target: int) -> None:
        self.sockets = [socket.create_server(("127.0.0.1", port))]
        threading.Thread(target=self.accept, args=[target], daemon=True).start()

    def accept(self, target: int) -> None:
        with contextlib.suppress(OSError):
            while near := self.sockets[0].accept()[0]:
                with contextlib.suppress(ConnectionRefusedError):
                    far = socket.create_connection(("127.0.0.1", target))
                    self.sockets += [near, far]
                    for ends in [(near, far), (far, near)]:
                        threading.Thread(target=self.carry, args=ends, daemon=True).start()

    def carry(self, source: socket.socket, sink: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                sink.sendall(data)

    def cut(self) -> None:
        for each in self.sockets:
            with contextlib.suppress(OSError):
                each.shutdown(socket.SHUT_RDWR)


def move_behind_relays(c: Cluster, own_port: int) -> list[Relay]:
    c.stop("proj2")
    relays, config = [Relay(c.ports["proj2"], own_port)], c.config.read_text()
    for name in ("log1", "proj1"):
        relays.append(Relay(c.ports[name] + 50, c.ports[name]))
        config = config.replace(f':{c.ports[name]}"', f':{c.ports[name] + 50}"')
    (c.dir / "proj2.toml").write_text(config)
    node = [
        DAYBOOK,
        "node",
        "--config",
        c.dir / "proj2.toml",
        "--name",
        "proj2",
        "--listen",
        f"127.0.0.1:{own_port}",
    ]
    c.processes["proj2"] = subprocess.Popen(
        ["setpriv", "--pdeathsig", "KILL", *node], stderr=subprocess.DEVNULL
    )
    c.settle()
    return relays


def check() -> list[str]:
    with Cluster(projections=2) as c:
        own_port = c.ports["proj2"] + 50
        relays, admin = move_behind_relays(c, own_port), c.connect()
        admin.execute("""
            CREATE TABLE rx (id int PRIMARY KEY, patient text);
            INSERT INTO rx VALUES (1, 'Patient-Zero');
            CREATE ROLE clerk LOGIN PASSWORD 'pw';
            ALTER ROLE clerk SET daybook.read_log = 'synced';
            GRANT SELECT ON rx TO clerk""")
        query = f"SELECT * FROM rx AS OF POSITION {admin.info.parameter_status('daybook.position')}"
        clerk = c.connect(port=str(own_port), user="clerk", password="pw")
        clerk.execute(query)

        for relay in relays:
            relay.cut()
        daybook(
            "member", "replace", "proj2", f"127.0.0.1:{own_port + 1}", "--config", c.config
        ).check_returncode()
        if not CONTROL:
            machine = c.scratch / "new-machine"
            shutil.copytree(c.dir / "keys", machine / "keys")
            shutil.copy(c.config, machine)
            node = [DAYBOOK, "node", "--config", machine / "cluster.toml", "--name", "proj2"]
            c.processes["new"] = subprocess.Popen(
                ["setpriv", "--pdeathsig", "KILL", *node], stderr=subprocess.DEVNULL
            )
        started = time.monotonic()
        admin.execute("REVOKE SELECT ON rx FROM clerk")
        took = time.monotonic() - started
        time.sleep(2)
        try:
            rows = clerk.execute(query).fetchall()
        except psycopg.Error as error:
            print(f"after {took:.2f} s and 2 more: {error}")
            return []
        return [f"REVOKE returned in {took:.2f} s, and 2 s later the old proj2 gave {rows}"]


run(check)
