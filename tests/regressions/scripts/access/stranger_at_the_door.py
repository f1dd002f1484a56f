"""A client with no login can keep everyone out of the console, and is shown as a role's session.

Steps:
- It posts 300 logins under a name that does not exist, and then four a second, and hangs up on each. Meanwhile an
  auditor, from another address, logs in to the console 20 times with the right password.
- It sends a startup message, and never proves a password. The administrator reads pg_stat_activity.
Expected: the auditor gets in, since a wrong password holds up only "that address and role". The stranger is no
role's session, and the name that it typed, which may be a mistyped password, is not shown.
Got: 503, "too many logins at once", for most tries: the 256 places are shared by all, and an attempt keeps its
place while it queues. pg_stat_activity has an idle "client backend" under the name that was typed.
"""

import http.client
import json
import socket
import ssl
import struct
import time

from rig import Cluster, run


def post_login(c: Cluster, role: str, source: str) -> http.client.HTTPSConnection:
    trust = ssl.create_default_context(cafile=c.dir / "keys/ca.crt")
    web = http.client.HTTPSConnection(
        "127.0.0.1", c.ports["proj1"], context=trust, source_address=(source, 0)
    )
    web.request(
        "POST",
        "/api/login",
        json.dumps({"role": role, "password": "pw"}),
        {"Content-Type": "application/json"},
    )
    return web


def knock(c: Cluster, times: int) -> None:
    pending = [post_login(c, "nobody", "127.0.0.2") for _ in range(times)]
    time.sleep(0.1)
    for web in pending:
        web.close()


def console_is_shut(c: Cluster) -> list[str]:
    c.connect().execute("CREATE ROLE auditor LOGIN PASSWORD 'pw'")
    knock(c, 300)
    statuses = []
    for _ in range(20):
        knock(c, 1)
        statuses.append(post_login(c, "auditor", "127.0.0.1").getresponse().status)
        time.sleep(0.15)
    refused = sum(status != 200 for status in statuses)
    return [f"{refused} of the auditor's 20 logins got {max(statuses)}"] if refused else []


def stranger_is_shown(c: Cluster) -> list[str]:
    trust = ssl.create_default_context(cafile=c.dir / "keys/ca.crt")
    trust.set_alpn_protocols(["postgresql"])
    plain = socket.create_connection(("127.0.0.1", c.ports["proj1"]))
    with trust.wrap_socket(plain, server_hostname="127.0.0.1") as stream:
        startup = struct.pack("!i", 3 << 16) + b"user\0a mistyped password\0\0"
        stream.sendall(struct.pack("!i", len(startup) + 4) + startup)
        stream.recv(100)
        rows = (
            c.connect()
            .execute("SELECT usename, state FROM pg_stat_activity WHERE usename <> 'admin'")
            .fetchall()
        )
    return [f"pg_stat_activity shows {rows}"] if rows else []


def check() -> list[str]:
    with Cluster() as c:
        return stranger_is_shown(c) + console_is_shut(c)


run(check)
