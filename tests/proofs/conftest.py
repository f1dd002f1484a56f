"""A running cluster, with at least 600 entries in its log."""

import os
import random
import socket
import subprocess
from collections.abc import Iterator
from pathlib import Path

import psycopg
import pytest
from psycopg.rows import TupleRow


def is_free(port: int) -> bool:
    with socket.socket() as probe:
        try:
            probe.bind(("127.0.0.1", port))
        except OSError:
            return False
    return True


@pytest.fixture(scope="session")
def folder(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    if running := os.environ.get("DAYBOOK_PROOFS_DIR"):
        yield Path(running)
        return
    made = tmp_path_factory.mktemp("proofs") / "cluster"
    bases = random.sample(range(30500, 30890, 5), 50)
    base = next(b for b in bases if all(is_free(b + n) for n in (0, 1, 2, 100, 101, 102)))
    layout = ["--logs", "3", "--projections", "3", "--base-port", str(base)]
    command = [os.environ["DAYBOOK"], "up", "--dir", str(made), *layout]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as up:
        try:
            assert up.stdout and any(line.startswith("ready") for line in up.stdout)
            yield made
        finally:
            up.terminate()


@pytest.fixture(scope="session")
def db(folder: Path) -> Iterator[psycopg.Connection[TupleRow]]:
    with psycopg.connect((folder / "admin.url").read_text().strip(), autocommit=True) as db:
        db.execute("CREATE TABLE IF NOT EXISTS proved (n INTEGER, note TEXT)")
        for n in range(600):
            db.execute("INSERT INTO proved VALUES (%s, %s)", (n, "é" * n if n % 2 else None))
        yield db
