"""The upgrade from the real 0.6.0, one node at a time, under the checked load."""

import itertools
import json
import os
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from nodes import FORMER, NEWEST, NODES, PROJECTIONS, Cluster, Row, refusal, until

QUESTIONS = [
    "SELECT daybook.cluster_version()",
    "SELECT * FROM prescriptions ORDER BY 1",
    "SELECT count(*), sum(fills) FROM prescriptions",
    "SELECT count(*) FROM daybook.reads",
]


def answers_at(cluster: Cluster, position: int) -> list[list[Row]]:
    """What every projection says at a position, which must be the same."""
    found = []
    for name in PROJECTIONS:
        with cluster.connect(name) as db:
            db.execute(f"SET daybook.as_of_position = {position}".encode())
            found.append([db.execute(sql.encode()).fetchall() for sql in QUESTIONS])
    assert all(answers == found[0] for answers in found)
    return found[0]


class Load:
    """Round after round of the main job, each of which must end with no error or wrong answer.

    Its writes have request ids, so that each build meets the other's records of them.
    """

    def __init__(self, cluster: Cluster, build: Path) -> None:
        rate, self.report = int(os.environ.get("UPGRADE_RATE", "200")), cluster.folder / "run.json"
        self.command = [str(build), "bench", "--url", cluster.url, "--fixed-horizon", "--careful"]
        self.command += ["--state-dir", str(cluster.folder / "model"), "--json", str(self.report)]
        self.command += ["--rate", str(rate), "--preload", str(rate * 10), "--seconds", "4"]
        self.command += ["--connections", str(rate // 20), "--auditors", "3", "--warmup", "0"]
        self.styles = itertools.cycle(["pipelined", "block", "round-trips", "unprepared"])

    @contextmanager
    def running(self, style: str | None = None) -> Iterator[None]:
        command = [*self.command, "--style", style or next(self.styles)]
        with subprocess.Popen(
            command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        ) as bench:
            assert bench.stdout is not None
            assert any(line.startswith("running") for line in bench.stdout)
            time.sleep(0.5)
            yield
            print(bench.stdout.read())
        [figures] = json.loads(self.report.read_text())["rounds"]
        assert (figures["failed"], figures["wrong"]["count"]) == (0, 0), figures
        assert figures["answers_checked"] > 0
        assert bench.returncode == 0, figures


def test_one_node_at_a_time_and_back_until_the_last(cluster: Cluster, old: Path, new: Path) -> None:
    # The application is not upgraded.
    load = Load(cluster, old)
    past: dict[int, list[list[Row]]] = {}

    def replace(build: Path, *names: str) -> None:
        for name in names:
            with load.running():
                cluster.replace(build, name)

    def check_the_past(version: int) -> None:
        position = cluster.position()
        past[position] = answers_at(cluster, position)
        assert past[position][0] == [(version,)]
        assert all(answers_at(cluster, it) == answers for it, answers in past.items())

    with load.running():
        pass
    check_the_past(FORMER)
    replace(new, "proj1", "log1", "log2", "proj2", "log3")
    check_the_past(FORMER)
    replace(old, "log1", "proj1")
    check_the_past(FORMER)
    replace(new, "proj3", "proj1")
    check_the_past(FORMER)
    assert f"stays in version {FORMER} until the newer build runs on log1." in cluster.status()

    # Transactions are open as the version rises.
    with load.running("round-trips"):
        cluster.replace(new, "log1")
        until(lambda: cluster.version() == NEWEST)
    assert "version" not in cluster.status()
    check_the_past(NEWEST)

    until(lambda: cluster.is_labelled(NEWEST, *NODES))
    for name in ["log2", "proj2"]:
        with load.running():
            cluster.stop(name)
            assert f"cluster version {NEWEST}" in refusal(old, *cluster.node_arguments(name))
            cluster.start(new, name)
            cluster.wait_until_whole()
    check_the_past(NEWEST)
