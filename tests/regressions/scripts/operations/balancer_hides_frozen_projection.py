"""Through a load balancer, a command waits for ever on a projection that freezes after its login (P54).

Steps: a balancer sends the first connection to proj1, and all later ones to proj2. `sql` starts a query of 10 s.
proj1 is stopped with SIGSTOP. Expected: the command ends. Got: it has not after 60 s, since proj2 answers its checks.
CONTROL=1 sends every connection to proj1.
"""

import os
import socket
import subprocess
import threading
from contextlib import suppress

from rig import DAYBOOK, Cluster, run, wait_for

PATIENCE = 60
SLEEPERS = "SELECT count(*) FROM pg_stat_activity WHERE pid <> pg_backend_pid()"


def pump(source: socket.socket, sink: socket.socket) -> None:
    with suppress(OSError):
        while data := source.recv(32768):
            sink.sendall(data)
        sink.shutdown(socket.SHUT_WR)


def balance(server: socket.socket, port: int, later_port: int) -> None:
    with suppress(OSError):
        while True:
            near, far = server.accept()[0], socket.create_connection(("127.0.0.1", port))
            port = later_port
            for ends in (near, far), (far, near):
                threading.Thread(target=pump, args=ends, daemon=True).start()


def check() -> list[str]:
    with Cluster(projections=2) as c, socket.create_server(("127.0.0.1", 0)) as server:
        first, second = c.connect("proj1"), c.connect("proj2")
        later = first if os.environ.get("CONTROL") == "1" else second
        ports = (server, first.info.port, later.info.port)
        threading.Thread(target=balance, args=ports, daemon=True).start()
        login, rest = c.url.split("@")
        url = f"{login}@{first.info.host}:{server.getsockname()[1]}/{rest.split('/', 1)[1]}"
        command = subprocess.Popen([DAYBOOK, "sql", "--url", url, "SELECT pg_sleep(10)"])
        try:
            wait_for("the login", lambda: first.execute(SLEEPERS).fetchone()[0])
            c.pause("proj1")
            assert command.wait(PATIENCE), "the query ended before its projection froze"
            return []
        except subprocess.TimeoutExpired:
            return [f"sql still waits after {PATIENCE} s"]
        finally:
            command.kill()
            command.wait()


run(check)
