"""A running cluster, with at least 600 entries in its log."""

import os
from collections.abc import Iterator
from pathlib import Path

import psycopg
import pytest
import servers
from psycopg.rows import TupleRow


@pytest.fixture(scope="session")
def folder(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    if running := os.environ.get("DAYBOOK_PROOFS_DIR"):
        yield Path(running)
        return
    made = tmp_path_factory.mktemp("proofs") / "cluster"
    with servers.daybook(made, logs=3, projections=3):
        yield made


@pytest.fixture(scope="session")
def db(folder: Path) -> Iterator[psycopg.Connection[TupleRow]]:
    with psycopg.connect((folder / "admin.url").read_text().strip(), autocommit=True) as db:
        db.execute("CREATE TABLE IF NOT EXISTS proved (n INTEGER, note TEXT)")
        for n in range(600):
            db.execute("INSERT INTO proved VALUES (%s, %s)", (n, "é" * n if n % 2 else None))
        yield db
