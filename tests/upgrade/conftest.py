import os
from collections.abc import Iterator
from pathlib import Path

import pytest
import releases
from nodes import NODES, Cluster


@pytest.fixture(autouse=True, scope="session")
def history() -> None:
    if not releases.is_available():
        pytest.skip(releases.NO_HISTORY)


@pytest.fixture
def old() -> Path:
    return releases.build()


@pytest.fixture
def new() -> Path:
    return Path(os.environ["DAYBOOK"])


@pytest.fixture
def cluster(tmp_path: Path, old: Path, new: Path) -> Iterator[Cluster]:
    """It runs the old release, and its operator has this build's commands already."""
    with Cluster.created(tmp_path / "db", old) as cluster:
        cluster.start(old, *NODES)
        cluster.tool = new
        cluster.wait_until_whole()
        yield cluster
