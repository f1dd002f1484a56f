"""The manual's recipes through PgBouncer in transaction mode.

The pool has one connection, and other clients are always queued for it. So whenever a recipe lets
go of it, one of them gets whatever the recipe has left there.
"""

import os
import re
import shutil
import socket
import subprocess
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from threading import Event

import psycopg
import pytest
import servers
from psycopg.conninfo import conninfo_to_dict, make_conninfo
from test_drivers import EXAMPLES, ROOT, Db, each_projection, output

NAMES = ["request_id", "reason", "person", "min_position", "as_of_position"]
SETTINGS = "SELECT " + ", ".join(f"current_setting('daybook.{name}')" for name in NAMES)
CONFIG = """
[databases]
* = host={host} port={port} dbname=daybook
[pgbouncer]
listen_addr = 127.0.0.1
listen_port = {listen}
unix_socket_dir =
pool_mode = transaction
default_pool_size = 1
auth_type = scram-sha-256
auth_file = users
ignore_startup_parameters = extra_float_digits
server_tls_sslmode = verify-ca
server_tls_ca_file = ca.crt
client_tls_sslmode = require
client_tls_cert_file = own.crt
client_tls_key_file = own.key
"""
CERTIFICATE = """openssl req -x509 -newkey rsa:2048 -noenc -keyout own.key -out own.crt
    -subj /CN=pool -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE"""


@pytest.fixture(scope="module")
def pooled(url: str) -> Iterator[str]:
    with pooler(url) as pooled:
        yield pooled


@contextmanager
def pooler(url: str) -> Iterator[str]:
    given = {name: str(value) for name, value in conninfo_to_dict(url).items()}
    host, port = (given[name].split(",")[0] for name in ("host", "port"))
    # PgBouncer refuses to run as root.
    listen, user = servers.reserve_ports(), "nobody" if os.geteuid() == 0 else None
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        (folder / "pool.ini").write_text(CONFIG.format(host=host, port=port, listen=listen))
        (folder / "users").write_text(f'"{given["user"]}" "{given["password"]}"\n')
        shutil.copy(given["sslrootcert"], folder / "ca.crt")
        subprocess.run(CERTIFICATE.split(), check=True, cwd=folder, capture_output=True)
        if user:
            for path in [folder, *folder.iterdir()]:
                shutil.chown(path, user)
        command = [shutil.which("pgbouncer") or "/usr/sbin/pgbouncer", "--quiet", "pool.ini"]
        with subprocess.Popen(command, cwd=folder, user=user) as pool:
            try:
                while not is_listening(listen):
                    assert pool.poll() is None, "PgBouncer ended early"
                    time.sleep(0.05)
                trust = str(folder / "own.crt")
                yield make_conninfo(
                    url, host="127.0.0.1", port=listen, sslrootcert=trust, dbname="db"
                )
            finally:
                pool.terminate()


def is_listening(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


@contextmanager
def among_others(pooled: str) -> Iterator[None]:
    """Fails if one of the others sees a setting that it did not make."""
    is_over = Event()

    def write(db: Db) -> None:
        while not is_over.is_set():
            assert db.execute(SETTINGS.encode()).fetchone() == ("",) * len(NAMES)
            db.execute("INSERT INTO others VALUES (1)")

    dbs = [psycopg.connect(pooled, autocommit=True, prepare_threshold=None) for _ in range(3)]
    dbs[0].execute("CREATE TABLE IF NOT EXISTS others (n INT)")
    with ThreadPoolExecutor(len(dbs)) as threads:
        others = [threads.submit(write, db) for db in dbs]
        try:
            yield
        finally:
            is_over.set()
    dbs[0].execute("DROP TABLE others")
    for db, other in zip(dbs, others, strict=True):
        db.close()
        other.result()


@pytest.mark.parametrize("client", EXAMPLES)
def test_each_example_keeps_its_own_id_and_token(pooled: str, db: Db, client: str) -> None:
    rx = f"pooled {client}"
    db.execute("INSERT INTO rx (rx_id, drug) VALUES (%s, 'warfarin')", [rx])
    [through] = each_projection(pooled, client == "jdbc")
    # JDBC names the statement for COMMIT, and this PgBouncer does not follow names.
    through += "&prepareThreshold=0" if client == "jdbc" else ""
    with among_others(pooled):
        answers = [output(*EXAMPLES[client], through, through, rx, rx) for _ in range(2)]
    [(position,)] = db.execute("SELECT _position FROM rx WHERE rx_id = %s", [rx])
    assert answers == [f"{position}|1\n"] * 2


def test_a_reason_and_a_past_position_stay_with_their_client(pooled: str, db: Db) -> None:
    manual = (ROOT / "docs/clients.md").read_text().split("## Behind a pooler")[1]
    [recipe, *_] = re.findall(r"```sql\n(.*?)```", manual, re.DOTALL)
    insert = "INSERT INTO rx (rx_id, drug) VALUES ('88-4410', 'warfarin 50 mg') RETURNING _position"
    [(before,)] = db.execute(insert.encode())
    with among_others(pooled):
        # From a file, psql sends each statement on its own.
        command = ["psql", pooled, "-XAtq", "-v", "ON_ERROR_STOP=1"]
        script = recipe.replace("1000", str(before))
        shown = subprocess.run(command, input=script, text=True, check=True, capture_output=True)
    assert shown.stdout == "warfarin 50 mg\n"
    query = "SELECT _reason FROM history('rx') WHERE rx_id = '88-4410'"
    assert db.execute(query).fetchall() == [(None,), ("the dose was mistyped",)]
