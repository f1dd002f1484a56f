"""PgBouncer in transaction mode, in front of proj1."""

import os
import shutil
import socket
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from psycopg.conninfo import conninfo_to_dict
from rig import Cluster, wait_for

POOL = """[databases]
* = host=127.0.0.1 port={to} dbname=daybook
[pgbouncer]
listen_addr = 127.0.0.1
listen_port = {port}
unix_socket_dir =
pool_mode = transaction
default_pool_size = {size}
auth_type = scram-sha-256
auth_file = users
server_tls_sslmode = require
ignore_startup_parameters = extra_float_digits
"""


def is_listening(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


@contextmanager
def pgbouncer(c: Cluster, size: int = 20) -> Iterator[int]:
    """Gives its port. It admits the administrator, and `app` with the password `pw`."""
    with tempfile.TemporaryDirectory() as folder:
        login, port = conninfo_to_dict(c.url), c.ports["proj1"] + 50
        os.chmod(folder, 0o755)
        Path(folder, "pool.ini").write_text(POOL.format(to=c.ports["proj1"], port=port, size=size))
        Path(folder, "users").write_text(f'"{login["user"]}" "{login["password"]}"\n"app" "pw"\n')
        command = [shutil.which("pgbouncer") or "/usr/sbin/pgbouncer", "--quiet", "pool.ini"]
        user = "nobody" if os.geteuid() == 0 else None
        with subprocess.Popen(command, cwd=folder, user=user) as pool:
            try:
                wait_for("PgBouncer", lambda: is_listening(port))
                yield port
            finally:
                pool.kill()
