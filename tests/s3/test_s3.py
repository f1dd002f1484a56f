"""`backup`, `verify` and `restore` against SeaweedFS. Every address here is on loopback."""

import json
import os
import random
import shutil
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

import psycopg
import pytest
import servers
from psycopg.rows import TupleRow

KEY, SECRET = "test-key", "test-secret"
PATIENCE_SECONDS = 120
SERVICES = ("master", "volume", "filer", "s3")


@dataclass
class Server:
    folder: Path
    base: int

    def shell(self, line: str) -> str:
        master = f"-master=127.0.0.1:{self.base}.{self.base + 1}"
        command = [os.environ["WEED"], "shell", master]
        return subprocess.check_output(
            command, input=line, text=True, cwd=self.folder, timeout=PATIENCE_SECONDS
        )

    def daybook(self, *words: str | Path, **changed: str) -> subprocess.CompletedProcess[str]:
        """Nothing of the caller's environment is passed on, so no real bucket can be reached."""
        environment = {
            "AWS_ACCESS_KEY_ID": KEY,
            "AWS_SECRET_ACCESS_KEY": SECRET,
            "AWS_ENDPOINT_URL": f"http://127.0.0.1:{self.base + 6}",
            "AWS_ALLOW_HTTP": "true",
        }
        return subprocess.run(
            [os.environ["DAYBOOK"], *words],
            env=environment | changed,
            capture_output=True,
            text=True,
            timeout=PATIENCE_SECONDS,
            check=False,
        )

    def succeed(self, *words: str | Path) -> str:
        done = self.daybook(*words)
        assert done.returncode == 0, done.stderr
        return done.stdout

    def refuse(self, reason: str, *words: str | Path, **changed: str) -> None:
        done = self.daybook(*words, **changed)
        assert done.returncode == 1 and reason in done.stderr, done.stderr


@pytest.fixture(scope="module")
def server(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Server]:
    folder, base = tmp_path_factory.mktemp("seaweed"), servers.reserve_ports()
    credentials = [{"accessKey": KEY, "secretKey": SECRET}]
    identity = {"name": "test", "credentials": credentials, "actions": ["Admin", "Read", "Write"]}
    (folder / "s3.json").write_text(json.dumps({"identities": [identity]}))
    flags = ["-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-s3"]
    flags += ["-s3.config=s3.json", "-s3.port.iceberg=0", "-master.volumeSizeLimitMB=256"]
    flags += ["-volume.max=50", "-volume.minFreeSpace=100MiB"]
    flags += ["-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock"]
    for index, name in enumerate(SERVICES):
        port = base + 2 * index
        flags += [f"-{name}.port={port}", f"-{name}.port.grpc={port + 1}"]
    command = [os.environ["WEED"], "server", *flags]
    with (
        (folder / "weed.log").open("w") as log,
        subprocess.Popen(command, cwd=folder, stdout=log, stderr=log) as weed,
    ):
        try:
            deadline = time.monotonic() + PATIENCE_SECONDS
            while "Start Seaweed S3 API Server" not in (said := Path(log.name).read_text()):
                assert weed.poll() is None and time.monotonic() < deadline, said
                time.sleep(0.1)
            started = Server(folder, base)
            started.shell("s3.bucket.create -name records")
            yield started
        finally:
            weed.kill()


@contextmanager
def running(folder: Path) -> Iterator[psycopg.Connection[TupleRow]]:
    with servers.daybook(folder) as url, psycopg.connect(url, autocommit=True) as db:
        yield db


def add_rows(db: psycopg.Connection[TupleRow], count: int, size: int) -> None:
    for _ in range(count):
        db.execute("INSERT INTO scans VALUES (%s)", (random.randbytes(size),))


SMALLEST = ("--logs", "1", "--projections", "1")
HISTORY = "SELECT *, _position, _time FROM scans"


def test_a_cluster_comes_back_from_a_bucket(server: Server, tmp_path: Path) -> None:
    old, new, url = tmp_path / "old", tmp_path / "new", "s3://records/pharmacy/main"
    backup = ("backup", "--config", old, "--to", url)
    with running(old) as db:
        db.execute("CREATE TABLE scans (image BYTEA)")
        add_rows(db, 20, 100)
        server.succeed(*backup)
        # More than one part, written by three commands at once.
        add_rows(db, 80, 500_000)
        with ThreadPoolExecutor() as pool:
            list(pool.map(lambda _: server.succeed(*backup), range(3)))
        rows = db.execute(HISTORY).fetchall()
    server.succeed("verify", "--data", old / "log1", "--log", url)
    for node in ("log1", "proj1"):
        shutil.rmtree(old / node)

    assert "keys signed" in server.succeed("verify", "--data", url, "--keys", old / "cluster.toml")
    port = ("--base-port", str(servers.reserve_ports()))
    server.succeed("restore", "--from", url, "--keys", old, "--dir", new, *SMALLEST, *port)
    with running(new) as db:
        assert db.execute(HISTORY).fetchall() == rows
        server.refuse("is of cluster", "backup", "--config", new, "--to", url)

    first = "part-00000000000000000001"
    server.shell(f"fs.rm /buckets/records/pharmacy/main/{first}")
    server.refuse(f"{first} is missing", "verify", "--data", url)


def test_wrong_settings_are_refused(server: Server) -> None:
    verify = ("verify", "--data", "s3://records/nothing")
    server.refuse("holds no backup", *verify)
    server.refuse("403", *verify, AWS_SECRET_ACCESS_KEY="wrong")
    server.refuse("set AWS_SECRET_ACCESS_KEY", *verify, AWS_SECRET_ACCESS_KEY="")
    server.refuse("set AWS_ACCESS_KEY_ID", *verify, AWS_ACCESS_KEY_ID="")
    server.refuse("must start with https://", *verify, AWS_ALLOW_HTTP="")
