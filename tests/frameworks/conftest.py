"""A new cluster for each test, since each framework takes the whole schema for its own."""

from collections.abc import Iterator
from pathlib import Path

import pytest
import servers

collect_ignore = ["django_site"]


@pytest.fixture
def url(tmp_path: Path) -> Iterator[str]:
    with servers.daybook_once(tmp_path / "db") as url:
        yield url
