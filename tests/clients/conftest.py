"""One cluster with two projections, and the tables of schema.sql."""

from collections.abc import Iterator
from pathlib import Path

import psycopg
import pytest
import servers
from psycopg.rows import TupleRow


@pytest.fixture(scope="session")
def url(tmp_path_factory: pytest.TempPathFactory) -> Iterator[str]:
    with servers.daybook(tmp_path_factory.mktemp("clients") / "db", projections=2) as url:
        with psycopg.connect(url) as db:
            db.execute(Path(__file__).with_name("schema.sql").read_bytes())
        yield url


@pytest.fixture
def db(url: str) -> Iterator[psycopg.Connection[TupleRow]]:
    with psycopg.connect(url, autocommit=True) as db:
        yield db
