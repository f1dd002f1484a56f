"""An upgrade one node at a time, under the checked load, between two real builds."""

import json
import os
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import next_release
import psycopg
import pytest
import servers
from psycopg.conninfo import make_conninfo

LOGS, PROJECTIONS = ["log1", "log2", "log3"], ["proj1", "proj2", "proj3"]
PATIENCE_S = 120
QUESTIONS = [
    "SELECT current_schema(), daybook.cluster_version()",
    "SELECT count(*), sum(fills) FROM prescriptions",
    "SELECT count(*) FROM daybook.reads",
]


class Cluster:
    def __init__(self, folder: Path, build: Path) -> None:
        self.folder, self.build, self.port = folder, build, servers.reserve_ports()
        self.markers = tempfile.TemporaryDirectory(dir="/dev/shm")
        self.nodes: dict[str, subprocess.Popen[bytes]] = {}
        logs = [f"127.0.0.1:{self.port + 100 + n}" for n in range(len(LOGS))]
        projections = [f"127.0.0.1:{self.port + n}" for n in range(len(PROJECTIONS))]
        layout = ["--log", *logs, "--projection", *projections]
        subprocess.run([str(build), "init", "--dir", str(folder), *layout], check=True)
        self.url = (folder / "admin.url").read_text().strip()

    def command(self, name: str, build: Path) -> list[str]:
        place = ["--config", str(self.folder), "--marker-dir", self.markers.name]
        return [str(build), "node", "--name", name, "--threads", "2", *place]

    def start(self, name: str, build: Path) -> None:
        self.nodes[name] = subprocess.Popen(self.command(name, build))

    def stop(self, name: str) -> None:
        node = self.nodes.pop(name)
        node.terminate()
        assert node.wait(PATIENCE_S) == 0

    def wait_until_whole(self) -> None:
        status = [str(self.build), "status", "--config", str(self.folder)]
        subprocess.run([*status, "--wait", str(PATIENCE_S)], check=True, stdout=subprocess.DEVNULL)

    def replace(self, name: str, build: Path) -> None:
        self.stop(name)
        self.start(name, build)
        self.wait_until_whole()

    def connect(self, projection: int) -> psycopg.Connection[tuple[object, ...]]:
        port = self.port + projection
        return psycopg.connect(
            make_conninfo(self.url, host="127.0.0.1", port=port), autocommit=True
        )

    def position(self) -> int:
        with self.connect(0) as db:
            [(position,)] = db.execute("SELECT position FROM daybook.applied").fetchall()
        assert isinstance(position, int)
        return position

    def answers(self, position: int) -> list[tuple[object, ...]]:
        """What every projection says at a position, which must be the same."""
        found = []
        for projection in range(len(PROJECTIONS)):
            with self.connect(projection) as db:
                db.execute(f"SET daybook.as_of_position = {position}".encode())
                found.append([db.execute(sql.encode()).fetchall()[0] for sql in QUESTIONS])
        assert all(answers == found[0] for answers in found), found
        return found[0]


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    cluster = Cluster(tmp_path / "db", Path(os.environ["DAYBOOK"]))
    try:
        yield cluster
    finally:
        for node in cluster.nodes.values():
            node.kill()
            node.wait()
        cluster.markers.cleanup()


def until(is_done: Callable[[], bool]) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not is_done():
        assert time.monotonic() < deadline
        time.sleep(0.1)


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
    assert cluster.answers(cluster.position())[0] == ("public", 3)
    replace(("log1", old), ("proj1", old), ("proj3", new), ("proj1", new))
    before = cluster.position()
    earlier = cluster.answers(before)
    assert earlier[0] == ("public", 3)

    replace(("log1", new))
    until(lambda: cluster.answers(cluster.position())[0] == ("next", 4))
    load.during(lambda: None)
    assert cluster.answers(before) == earlier

    for name in ["log2", "proj2"]:
        until(lambda: "layout 4" in (cluster.folder / name / "label").read_text())  # noqa: B023
        cluster.stop(name)
        refusal = subprocess.run(
            cluster.command(name, old), check=False, capture_output=True, text=True
        )
        assert refusal.returncode != 0
        assert "cluster version 4" in refusal.stderr
        cluster.start(name, new)
        cluster.wait_until_whole()
    assert cluster.answers(cluster.position())[0] == ("next", 4)
