"""`DROP ROLE IF EXISTS`, sent again, returns at once, and the dropped role then logs in and reads.

Steps: proj2 reaches the other nodes through relays, and its clients directly. Cut the relays. On proj1, send
`DROP ROLE IF EXISTS clerk`. It commits, and waits ten seconds for proj2. The operator gives up after one, and runs
the statement again on a new connection. When that has returned, clerk logs in to proj2 and reads a table.
The second case does the same with `ALTER ROLE auditor SET daybook.read_log = 'strict'`, from `off`.

Expected (P80): once DROP ROLE returns, no projection accepts the login. roles.md: DROP ROLE and ALTER ROLE "return
once every projection has applied them or has stopped answering". A REVOKE that is sent again does wait.
Got: the second statement returns in milliseconds. proj2 accepts the dropped role and gives it the rows, and it
answers the strict role with no record.

CONTROL=1 sends each statement only once, and waits for it.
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


def case(role: str, change: str, in_force: str) -> list[str]:
    with Cluster(projections=2) as c:
        own_port = c.ports["proj2"] + 50
        relays, admin = move_behind_relays(c, own_port), c.connect()
        admin.execute(f"""
            CREATE TABLE rx (id int PRIMARY KEY, patient text);
            INSERT INTO rx VALUES (1, 'Patient-Zero');
            CREATE ROLE {role} LOGIN PASSWORD 'pw';
            ALTER ROLE {role} SET daybook.read_log = 'off';
            GRANT SELECT ON rx TO {role}""")
        query = f"SELECT * FROM rx AS OF POSITION {admin.info.parameter_status('daybook.position')}"
        c.connect(port=str(own_port), user=role, password="pw").execute(query)

        for relay in relays:
            relay.cut()
        if not CONTROL:
            (impatient := c.connect()).pgconn.send_query(change.encode())
            time.sleep(1)
            impatient.close()
            assert admin.execute(in_force).fetchall() == [(True,)], (
                "the first statement has committed"
            )
        started = time.monotonic()
        admin.execute(change)
        took = time.monotonic() - started
        try:
            rows = c.connect(port=str(own_port), user=role, password="pw").execute(query).fetchall()
        except psycopg.Error as error:
            print(f"{change} took {took:.2f} s; then: {error}")
            return []
        return [
            f"`{change}` returned in {took:.3f} s, and the cut-off proj2 then let {role} in and gave it {rows}"
        ]


def check() -> list[str]:
    dropped = "SELECT count(*) = 0 FROM pg_roles WHERE rolname = 'clerk'"
    strict = "SELECT count(*) > 0 FROM daybook.log WHERE encode(bytes, 'hex') LIKE '%' || encode('strict', 'hex') || '%'"
    wrong = case("clerk", "DROP ROLE IF EXISTS clerk", dropped)
    return wrong + case("auditor", "ALTER ROLE auditor SET daybook.read_log = 'strict'", strict)


run(check)
