"""Behind PgBouncer, one client's failed script makes another client's times be saved nine hours late.

It needs PgBouncer.

Steps: two clients share one pooled connection, in transaction mode. An importer sends one message that sets the zone to
Tokyo, inserts a row and sets the zone back. Its commit fails, on a deferred foreign key. A client whose own zone is Tokyo
then saves '2027-03-01 09:00'.
Expected: 00:00 UTC, as on PostgreSQL.
Got: 09:00 UTC. The server reported the change to Tokyo and dropped its report of the change back, so PgBouncer believes
that the connection is in Tokyo already, and does not set the zone.

CONTROL=1 gives the importer's row a parent, so that its commit succeeds.
"""

import contextlib
import os
import shutil
import socket
import subprocess
import tempfile
from pathlib import Path

import psycopg
from psycopg.conninfo import conninfo_to_dict
from rig import Cluster, run, wait_for

PARENT = 1 if os.environ.get("CONTROL") == "1" else 2
POOL = """[databases]
* = host=127.0.0.1 port={to}
[pgbouncer]
listen_addr = 127.0.0.1
listen_port = {port}
unix_socket_dir =
pool_mode = transaction
default_pool_size = 1
auth_type = scram-sha-256
auth_file = users
server_tls_sslmode = require
"""
SCHEMA = """CREATE TABLE rx (id INT PRIMARY KEY); INSERT INTO rx VALUES (1);
CREATE TABLE fill (id INT PRIMARY KEY, rx INT REFERENCES rx DEFERRABLE INITIALLY DEFERRED, given TIMESTAMPTZ)"""


def is_listening(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def compare(pooled: str) -> list[str]:
    with (
        psycopg.connect(pooled, autocommit=True) as importer,
        psycopg.connect(pooled, autocommit=True) as tokyo,
    ):
        importer.execute(SCHEMA)
        tokyo.execute("SET TIME ZONE 'Asia/Tokyo'")
        with contextlib.suppress(psycopg.errors.ForeignKeyViolation):
            insert = f"INSERT INTO fill VALUES (1, {PARENT}, '2027-02-01 09:00')"
            importer.execute(f"SET TIME ZONE 'Asia/Tokyo'; {insert}; RESET TIME ZONE")
        tokyo.execute("INSERT INTO fill VALUES (2, 1, '2027-03-01 09:00')")
        [(got,)] = tokyo.execute(
            "SELECT to_char(given AT TIME ZONE 'UTC', 'HH24:MI') FROM fill WHERE id = 2"
        )
    return [] if got == "00:00" else [f"09:00 in Tokyo was saved as {got} UTC, and not as 00:00"]


def check() -> list[str]:
    with Cluster() as c, tempfile.TemporaryDirectory() as folder:
        login, port = conninfo_to_dict(c.url), c.ports["proj1"] + 50
        os.chmod(folder, 0o755)
        Path(folder, "pool.ini").write_text(POOL.format(to=c.ports["proj1"], port=port))
        Path(folder, "users").write_text(f'"{login["user"]}" "{login["password"]}"\n')
        command = [shutil.which("pgbouncer") or "/usr/sbin/pgbouncer", "--quiet", "pool.ini"]
        with subprocess.Popen(
            command, cwd=folder, user="nobody" if os.geteuid() == 0 else None
        ) as pool:
            try:
                wait_for("PgBouncer", lambda: is_listening(port))
                return compare(c.conninfo(port=str(port), sslmode="disable"))
            finally:
                pool.kill()


run(check)
