"""Without any login, unfinished HTTP requests keep a node's sockets and memory for ever.

Steps: open 400 connections to a projection's console. Each posts to /api/login, announces 2,000,000 bytes and
sends all but one. One more asks a log replica for /metrics many times, and reads nothing. Wait 35 s.
Expected: they are dropped within the 30 s that a stranger gets for every other stage, or are refused.
Got: all are still open, and the projection keeps over 2 MB for each. The only bound is the limit on open
files, 131,072 in the systemd unit. Those sockets are also the ones that SQL clients and other nodes need.
"""

import socket
import ssl
import time
from pathlib import Path

from rig import Cluster, run

HEAD = b"POST /api/login HTTP/1.1\r\nhost: x\r\ncontent-type: application/json\r\ncontent-length: 2000000\r\n\r\n"


def resident_mib(c: Cluster) -> int:
    lines = Path(f"/proc/{c.processes['proj1'].pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) >> 10 for line in lines if line.startswith("VmRSS"))


def still_served(sockets: list[socket.socket]) -> int:
    ours = {f":{s.getsockname()[1]:04X}" for s in sockets if s.fileno() >= 0}
    rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
    return len(ours & {row[2][-5:] for row in rows if row[3] == "01" and row[9] != "0"})


def check() -> list[str]:
    wrong, tls = [], ssl.create_default_context()
    tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
    with Cluster() as c:
        before, posts = resident_mib(c), []
        deaf = socket.create_connection(("127.0.0.1", c.ports["log1"]), 5)
        deaf.sendall(b"GET /metrics HTTP/1.1\r\nhost: x\r\n\r\n" * 2000)
        for _ in range(400):
            try:
                posts.append(
                    tls.wrap_socket(socket.create_connection(("127.0.0.1", c.ports["proj1"]), 2))
                )
                posts[-1].sendall(HEAD + b" " * 1_999_999)
            except OSError:
                break
        time.sleep(1)
        if (grown := resident_mib(c) - before) > 500:
            wrong.append(f"strangers made the projection keep {grown} MiB")
        time.sleep(34)
        if count := still_served(posts):
            wrong.append(f"{count} unfinished logins were still open after 35 s")
        if still_served([deaf]):
            wrong.append(
                "a stranger who reads nothing still had a socket of the log replica after 35 s"
            )
    return wrong


run(check)
