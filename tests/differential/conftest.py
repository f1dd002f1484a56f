"""Daybook and PostgreSQL, side by side."""

from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

import psycopg
import pytest
import servers
from pair import Pair
from roles import ROLES, Pairs


@pytest.fixture(scope="session")
def urls(tmp_path_factory: pytest.TempPathFactory) -> Iterator[tuple[str, str]]:
    folder = tmp_path_factory.mktemp("differential") / "db"
    with servers.daybook(folder) as daybook, servers.postgres() as postgres:
        yield daybook, postgres


@pytest.fixture
def pair(urls: tuple[str, str]) -> Iterator[Pair]:
    with Pair.connect(*urls) as both:
        yield both


@pytest.fixture
def pairs(tmp_path: Path) -> Iterator[Pairs]:
    """By role. The servers are new, since a story may even drop `public`."""
    with ExitStack() as stack:
        starts = (servers.daybook_once(tmp_path / "db"), servers.postgres())
        urls = [stack.enter_context(start) for start in starts]

        def connect(**login: str) -> Pair:
            infos = [psycopg.conninfo.make_conninfo(url, **login) for url in urls]
            return Pair(
                *(stack.enter_context(psycopg.connect(it, autocommit=True)) for it in infos)
            )

        admin = connect()
        for role in ROLES:
            admin.compare(f"CREATE ROLE {role} LOGIN PASSWORD 'a test'")
        yield {"admin": admin} | {role: connect(user=role, password="a test") for role in ROLES}
