import os
from collections.abc import Iterator
from pathlib import Path

import pytest
import releases
from nodes import NODES, Cluster


@pytest.fixture(autouse=True, scope="session")
def history() -> None:
    if not releases.are_available():
        pytest.skip(releases.NO_HISTORY)


@pytest.fixture(params=[6, 5])
def former(request: pytest.FixtureRequest) -> int:
    """The cluster version before the upgrade."""
    return int(request.param)


@pytest.fixture
def old(former: int) -> Path:
    return releases.build({6: "0.5.0", 5: "0.4.0"}[former])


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
