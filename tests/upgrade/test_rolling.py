"""An upgrade one node at a time, under the checked load, between two real builds."""

import json
import os
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import next_release
import pytest
from nodes import LOGS, PROJECTIONS, Cluster, until

QUESTIONS = [
    "SELECT current_schema(), daybook.cluster_version()",
    "SELECT count(*), sum(fills) FROM prescriptions",
    "SELECT count(*) FROM daybook.reads",
]


def answers_at(cluster: Cluster, position: int) -> list[tuple[object, ...]]:
    """What every projection says at a position, which must be the same."""
    found = []
    for projection in range(len(PROJECTIONS)):
        with cluster.connect(projection) as db:
            db.execute(f"SET daybook.as_of_position = {position}".encode())
            found.append([db.execute(sql.encode()).fetchall()[0] for sql in QUESTIONS])
    assert all(answers == found[0] for answers in found), found
    return found[0]


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    with Cluster(tmp_path / "db", Path(os.environ["DAYBOOK"])) as cluster:
        yield cluster


class Load:
    """Round after round of the main job, each of which must end with no error or wrong answer."""

    def __init__(self, cluster: Cluster) -> None:
        rate, self.report = int(os.environ.get("UPGRADE_RATE", "200")), cluster.folder / "run.json"
        self.command = [str(cluster.build), "bench", "--url", cluster.url, "--fixed-horizon"]
        self.command += ["--state-dir", str(cluster.folder / "model"), "--json", str(self.report)]
        self.command += ["--rate", str(rate), "--preload", str(rate * 10), "--seconds", "4"]
        self.command += ["--connections", str(rate // 20), "--auditors", "3", "--warmup", "0"]

    def during(self, change: Callable[[], None]) -> None:
        with subprocess.Popen(
            self.command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        ) as bench:
            assert bench.stdout is not None
            assert any(line.startswith("running") for line in bench.stdout)
            time.sleep(0.5)
            change()
            print(bench.stdout.read())
        assert bench.returncode == 0, json.loads(self.report.read_text())


def test_one_node_at_a_time_and_back_until_the_last(cluster: Cluster) -> None:
    old, new, load = cluster.build, next_release.build(), Load(cluster)
    for name in LOGS + PROJECTIONS:
        cluster.start(name, old)
    cluster.wait_until_whole()

    def replace(*steps: tuple[str, Path]) -> None:
        for name, build in steps:
            load.during(lambda: cluster.replace(name, build))  # noqa: B023

    replace(("proj1", new), ("log1", new), ("log2", new), ("proj2", new), ("log3", new))
    assert answers_at(cluster, cluster.position())[0] == ("public", 5)
    replace(("log1", old), ("proj1", old), ("proj3", new), ("proj1", new))
    before = cluster.position()
    earlier = answers_at(cluster, before)
    assert earlier[0] == ("public", 5)

    replace(("log1", new))
    until(lambda: answers_at(cluster, cluster.position())[0] == ("next", 6))
    load.during(lambda: None)
    assert answers_at(cluster, before) == earlier

    for name in ["log2", "proj2"]:
        until(lambda: "layout 6" in (cluster.folder / name / "label").read_text())  # noqa: B023
        cluster.stop(name)
        refusal = subprocess.run(
            cluster.command(name, old), check=False, capture_output=True, text=True
        )
        assert refusal.returncode != 0
        assert "cluster version 6" in refusal.stderr
        cluster.start(name, new)
        cluster.wait_until_whole()
    assert answers_at(cluster, cluster.position())[0] == ("next", 6)
