"""During the upgrade, PgBouncer throws out a client whose last write had a request id (P74, P141).

Needs DAYBOOK_SIXTH, the binary of 0.6.0.
Steps: PgBouncer, in transaction mode, has one connection to each of two projections, through a load balancer.
proj1 is upgraded. Nothing is restarted after that. A client sends `SET LOCAL daybook.request_id = ...; INSERT ...`
in one message, as docs/retries.md allows, and then `SELECT 1`. It does so 20 times.

Expected: no error, as with 0.6.0 on both, or this build on both.
Got: 08P01, "invalid server parameter", and the connection is closed, each time that the client goes from proj1 to proj2.

CONTROL=1 upgrades nothing. CONTROL=2 upgrades both projections.
"""

import contextlib
import os
import socket
import threading
import time
from types import SimpleNamespace

import pooler
import psycopg
import rig
from rig import Cluster, run

NEW = rig.DAYBOOK
UPGRADED = {"1": [], "2": ["proj1", "proj2"]}.get(os.environ.get("CONTROL", ""), ["proj1"])
pooler.POOL += "server_round_robin = 1\n"


def balance(port: int, targets: list[int]) -> None:
    """A new connection goes to the projection that has fewest."""
    listener, pumps = socket.create_server(("127.0.0.1", port)), {it: [] for it in targets}

    def pump(source: socket.socket, sink: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)

    def accept() -> None:
        while client := listener.accept()[0]:
            target = min(targets, key=lambda it: sum(map(threading.Thread.is_alive, pumps[it])))
            ends = client, socket.create_connection(("127.0.0.1", target))
            for pair in (ends, ends[::-1]):
                pumps[target].append(threading.Thread(target=pump, args=pair, daemon=True))
                pumps[target][-1].start()

    threading.Thread(target=accept, daemon=True).start()


def check() -> list[str]:
    rig.DAYBOOK, wrong = os.environ["DAYBOOK_SIXTH"], []
    with Cluster(projections=2) as c:
        c.connect().execute(
            "CREATE TABLE rx (n int); CREATE ROLE app LOGIN PASSWORD 'pw'; GRANT ALL ON rx TO app"
        )
        rig.DAYBOOK = NEW
        c.stop(*UPGRADED)
        c.start(*UPGRADED)
        c.settle()
        balance(c.base_port + 70, [c.ports["proj1"], c.ports["proj2"]])
        with pooler.pgbouncer(
            SimpleNamespace(url=c.url, ports={"proj1": c.base_port + 70}), 2
        ) as port:

            def connect() -> psycopg.Connection:
                url = f"host=127.0.0.1 port={port} user=app password=pw dbname=daybook"
                return psycopg.connect(url, autocommit=True, prepare_threshold=None)

            for number in range(20):
                time.sleep(0.1)
                # The pool gets both its connections.
                with connect() as a, connect() as b, a.transaction(), b.transaction():
                    pass
                with connect() as db:
                    for _ in range(number % 2):
                        db.execute("SELECT 1")
                    db.execute(
                        f"SET LOCAL daybook.request_id = 'r{number}'; INSERT INTO rx VALUES (1)"
                    )
                    try:
                        db.execute("SELECT 1")
                    except psycopg.Error as error:
                        wrong.append(f"the read after write {number} got {error.sqlstate} {error}")
    return wrong


run(check)
