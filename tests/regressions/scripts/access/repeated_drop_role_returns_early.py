"""A DROP ROLE IF EXISTS that is sent again returns at once, while a projection still accepts the role.

Steps: proj2 reaches the other nodes through relays, and its clients directly. Cut the relays. On proj1, send
DROP ROLE IF EXISTS clerk. It commits and waits for proj2. After a second the client gives up its connection, and sends
the statement again. The same is done with ALTER ROLE robot SET daybook.read_log = 'strict', which was 'off'.
Expected: docs/roles.md: ALTER ROLE and DROP ROLE "return once every projection has applied them or has stopped
answering". A repeated REVOKE does wait.
Got: both repeats return in milliseconds. Then clerk logs in on proj2 and reads the table, and robot is answered there
with no record of the read.

With CONTROL=1 the client waits for its first try.
"""

import contextlib
import os
import socket
import subprocess
import threading
import time

import psycopg
from rig import DAYBOOK, Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
STATEMENTS = ["DROP ROLE IF EXISTS clerk", "ALTER ROLE robot SET daybook.read_log = 'strict'"]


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
            CREATE ROLE robot LOGIN PASSWORD 'pw';
            ALTER ROLE clerk SET daybook.read_log = 'synced';
            ALTER ROLE robot SET daybook.read_log = 'off';
            GRANT SELECT ON rx TO clerk, robot""")
        query = f"SELECT * FROM rx AS OF POSITION {admin.info.parameter_status('daybook.position')}"
        c.connect(port=str(own_port)).execute(query)
        first_tries = [c.connect() for _ in STATEMENTS]

        for relay in relays:
            relay.cut()
        if not CONTROL:
            for db, sql in zip(first_tries, STATEMENTS, strict=True):
                db.pgconn.send_query(sql.encode())
            time.sleep(1)
            for db in first_tries:
                db.close()
        started = time.monotonic()
        for sql in STATEMENTS:
            admin.execute(sql)
        took, wrong = time.monotonic() - started, []

        for role, sql in zip(("clerk", "robot"), STATEMENTS, strict=True):
            try:
                rows = (
                    c.connect(port=str(own_port), user=role, password="pw")
                    .execute(query)
                    .fetchall()
                )
                wrong.append(
                    f"{sql} returned in {took:.2f} s, and then {role} logged in on proj2 and read {rows}"
                )
            except psycopg.Error as error:
                print(f"after {took:.2f} s, {role}: {error}")
        return wrong


run(check)
