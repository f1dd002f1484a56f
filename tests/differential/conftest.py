"""Daybook and PostgreSQL, side by side."""

from collections.abc import Iterator

import pytest
import servers
from pair import Pair


@pytest.fixture(scope="session")
def urls(tmp_path_factory: pytest.TempPathFactory) -> Iterator[tuple[str, str]]:
    folder = tmp_path_factory.mktemp("differential") / "db"
    with servers.daybook(folder) as daybook, servers.postgres() as postgres:
        yield daybook, postgres


@pytest.fixture
def pair(urls: tuple[str, str]) -> Iterator[Pair]:
    with Pair.connect(*urls) as both:
        yield both
