"""A request that was refused under its request id commits afterwards, if the error came inside a savepoint.

Steps: the manual's safe retry, with the write in a savepoint, as a nested transaction puts it. A relay holds the
first try's COMMIT back, and the client gives up on it. The stock runs out. The second try, under the same id, gets
23514 and closes its connection, as the manual's JDBC and Node examples do. The client tells its user that nothing was
dispensed. The stock is refilled, and the relay lets the first try through.
Expected: "An error and a no-op are recorded as outcomes too, so that a stalled first try cannot commit later."
Got: the first try commits.
CONTROL=1 leaves the savepoint out.
"""

import contextlib
import os
import socket
import threading
import time

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


class Relay:
    """Carries one connection. While `flowing` is clear, what the client sends waits."""

    def __init__(self, target: int) -> None:
        self.server, self.flowing = socket.create_server(("127.0.0.1", 0)), threading.Event()
        self.port = self.server.getsockname()[1]
        self.flowing.set()
        threading.Thread(target=self.accept, args=[target], daemon=True).start()

    def accept(self, target: int) -> None:
        near, far = self.server.accept()[0], socket.create_connection(("127.0.0.1", target))
        threading.Thread(target=self.carry, args=[far, near], daemon=True).start()
        self.carry(near, far)

    def carry(self, source: socket.socket, sink: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                self.flowing.wait()
                sink.sendall(data)


def dispense(db: psycopg.Connection) -> None:
    db.execute("BEGIN")
    db.execute("SELECT set_config('daybook.request_id', 'fill-88-4410', true)")
    if not CONTROL:
        db.execute("SAVEPOINT s")
    db.execute("UPDATE stock SET on_hand = on_hand - 30 WHERE id = 1")
    db.execute("INSERT INTO dispensing VALUES ('88-4410', 30)")


def check() -> list[str]:
    with Cluster(projections=2) as c, c.connect() as db:
        db.execute("CREATE TABLE stock (id INT PRIMARY KEY, on_hand INT CHECK (on_hand >= 0))")
        db.execute(
            "CREATE TABLE dispensing (rx TEXT, quantity INT); INSERT INTO stock VALUES (1, 30)"
        )
        relay = Relay(c.ports["proj1"])
        first = c.connect(port=str(relay.port))
        dispense(first)
        relay.flowing.clear()
        first.pgconn.send_query(b"COMMIT")
        first.pgconn.flush()
        first.close()

        db.execute("UPDATE stock SET on_hand = 0")
        second = c.connect("proj2")
        try:
            dispense(second)
            raise AssertionError("the second try should have been refused")
        except psycopg.errors.CheckViolation:
            second.close()
        time.sleep(1)
        db.execute("UPDATE stock SET on_hand = 100")
        relay.flowing.set()
        time.sleep(2)
        rows = db.execute("SELECT * FROM dispensing").fetchall()
        return [f"the request's last answer was 23514, and afterwards it saved {rows}"] * bool(rows)


run(check)
