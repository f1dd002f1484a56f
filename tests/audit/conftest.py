"""One full cluster for the suite."""

from collections.abc import Iterator

import pytest
import servers
from cluster import Cluster


@pytest.fixture(scope="session")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    folder = tmp_path_factory.mktemp("audit") / "db"
    with servers.daybook(folder, logs=5, projections=12) as url:
        yield Cluster(url)
