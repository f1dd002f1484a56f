"""REVOKE and advance_horizon do not wait for a projection that was removed while it was cut off.

Steps: proj2 reaches the other nodes and the operator through relays, and its clients directly. Cut the relays.
`daybook member remove proj2`. On proj1, revoke a role's SELECT and advance the horizon. When both have returned,
the role reads the table AS OF an earlier position on proj2.
Expected: a refusal. Both statements promise to return only once no projection can answer without them, and
without the removal they wait ten seconds for proj2.
Got: both return at once, and proj2 gives the rows for the rest of its ten seconds.
"""

import contextlib
import socket
import subprocess
import threading
import time

import psycopg
from rig import DAYBOOK, Cluster, daybook, run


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
        # A strict role would be refused anyway, because proj2 cannot commit its record.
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
        daybook("member", "remove", "proj2", "--config", c.config).check_returncode()
        time.sleep(1)
        started = time.monotonic()
        admin.execute("REVOKE SELECT ON rx FROM clerk")
        admin.execute(
            f"CALL daybook.advance_horizon({admin.info.parameter_status('daybook.position')})"
        )
        took = time.monotonic() - started
        time.sleep(2)
        try:
            rows = clerk.execute(query).fetchall()
        except psycopg.Error as error:
            print(f"after {took:.2f} s and 2 more: {error}")
            return []
        return [
            f"REVOKE and advance_horizon returned in {took:.2f} s, and 2 s later proj2 gave {rows}"
        ]


run(check)
