"""One full cluster for the suite."""

import os
import subprocess
from collections.abc import Iterator

import pytest
from cluster import Cluster


@pytest.fixture(scope="session")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    folder = tmp_path_factory.mktemp("audit") / "db"
    command = [os.environ["DAYBOOK"], "up", "--dir", str(folder)]
    if port := os.environ.get("DAYBOOK_BASE_PORT"):
        command += ["--base-port", port]
    environment = os.environ | {"DAYBOOK_THREADS": "2"}
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, env=environment) as up:
        try:
            assert up.stdout is not None
            assert any(line.startswith("ready") for line in up.stdout), "`up` ended early"
            yield Cluster((folder / "admin.url").read_text().strip())
        finally:
            up.terminate()
